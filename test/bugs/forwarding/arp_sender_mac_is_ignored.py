#!/usr/bin/env python3
"""H16: an IP that a guest resolves to a cluster's multicast MAC is not answered with the MAC of the guest's port.

With --control, the guest announces its own IP before the first request.
"""
import socket
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame, pack_ip
from harness.guest_helpers import announce_ips, resolve_ips, take_control_flag
from harness.guests import Guest
from harness.system import require_condition, start_thread

IS_CONTROL = take_control_flag()
CLUSTER_IP, CLUSTER_MAC = "192.168.0.200", "03:00:00:00:00:01"
REQUEST_COUNT, EXPERIMENTAL_ETHER_TYPE = 20, 0x88B5


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    member, client = Guest(fabric, 1), Guest(fabric, 2).attach_and_wait(2)
    member.attach_to(1)
    responder = member.open_packet_socket()
    responder.send(encode_frame(BROADCAST_MAC, member.mac, EXPERIMENTAL_ETHER_TYPE, b"heartbeat"))
    require_condition(lambda: fabric.get_rack(member.mac) == 1, f"{member.mac} is learned in rack 1")
    if IS_CONTROL:
        announce_ips(member, [member.ip])

    def answer_requests():
        while frame := responder.recv(2048):
            if frame[12:14] == b"\x08\x06" and frame[21] == 1 and frame[38:42] == pack_ip(CLUSTER_IP):
                mac, ip = frame[22:28].hex(":"), socket.inet_ntoa(frame[28:32])
                responder.send(encode_frame(mac, member.mac, 0x806, encode_arp(2, CLUSTER_MAC, CLUSTER_IP, ip, mac)))

    start_thread(answer_requests)
    time.sleep(1.5)
    macs = [mac for _ in range(REQUEST_COUNT) for mac in resolve_ips(client, [CLUSTER_IP], 0.5)[CLUSTER_IP]]
    fabric.check_equal(f"replies to {REQUEST_COUNT} requests with the port's MAC", macs.count(member.mac), 0)
    fabric.check_equal(f"replies with {CLUSTER_MAC}", macs.count(CLUSTER_MAC), REQUEST_COUNT)


run_scenario(check_product)
