#!/usr/bin/env python3
"""H1: after another program resets the ingress qdisc of an --interface guest, the guest works or is reported, and cannot reach the host.

With --control, the qdisc is not changed.
"""
import socket
import time

from harness.fabric import run_scenario
from harness.guest_helpers import attach_veth_guest, take_control_flag
from harness.guests import Guest, measure_first_delivery, receive_all
from harness.system import require_condition, run_command

IS_CONTROL = take_control_flag()
REPAIR_TIMEOUT_SECONDS, DATAGRAM_COUNT = 5, 20


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [1, 2]})
    fabric.start_nodes()
    guest, peer = attach_veth_guest(fabric, 1, 1, managed=True), Guest(fabric, 2).attach_and_wait(2)
    sender, receiver = guest.open_udp_socket(0, guest.ip), peer.open_udp_socket(7000)
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
    host_receiver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    host_receiver.bind(("0.0.0.0", 7001))

    def is_peer_reachable():
        return measure_first_delivery(lambda token: sender.sendto(token, (peer.ip, 7000)), receiver, 1) is not None

    require_condition(is_peer_reachable, f"{guest.ip} reaches {peer.ip}")
    if not IS_CONTROL:
        run_command("tc qdisc del dev vm1 ingress")
    time.sleep(REPAIR_TIMEOUT_SECONDS)

    is_reachable, state = is_peer_reachable(), fabric.call_api("rack-1", "vm/list")[0]["state"]
    fabric.check_true("the guest reaches its tenant segment, or is not reported durable", is_reachable or state != "durable", f"reachable {is_reachable}, state {state}")
    for _ in range(DATAGRAM_COUNT):
        sender.sendto(b"tenant payload", ("255.255.255.255", 7001))
    host_count = len(receive_all(host_receiver, 0.5))
    fabric.check_true("the host's stack gets no datagram of a durable guest", host_count == 0 or state != "durable", f"{host_count} of {DATAGRAM_COUNT}")
    fabric.attach_vm(1, interface="vm1", mac=guest.mac, ip=guest.ip, managed=True)
    fabric.check_equal("the guest reaches its tenant segment after another successful attach", is_peer_reachable(), True)


run_scenario(check_product)
