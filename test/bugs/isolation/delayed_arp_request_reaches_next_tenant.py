#!/usr/bin/env python3
"""S1: no frame of a detached VM reaches a VM that is attached to its VNI 2 s later.

The underlay delays an ARP request for a learned IP, on the rack's link and then in the tunnel. Both VMs are detached, and the next
tenant's VM has another MAC and IP. It gets the request.

Cause: NeighborCache.newSearchPacket (internal/edge/learning/verify.go) carries the request without its send time, and
ReceiveVerificationRequest gives it the present time before it is flooded. --control delays nothing.
"""
import time

from harness.delay import delay_packets
from harness.deployment import require_condition, run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import receive_all
from harness.routed import attach_guest
from harness.system import run_command

PADDING, DELAY_SECONDS = b"data of the former tenant", 4


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2], 3: [3]})
    fabric.start_fabric()
    delay_packets([], DELAY_SECONDS)
    for vni, source, destination in ((101, "racks-1", "leaf-1"), (102, "leaf-1", "leaf-2")):
        client, server = attach_guest(fabric, 11, 1, vni), attach_guest(fabric, 12, 2, vni, managed=False, should_wait=False)
        learned_ip = f"10.0.{vni % 100}.99"
        server.run_command(f"ip address add {learned_ip}/24 dev eth0")
        require_condition(lambda: client.count_ping_replies(learned_ip, 2), f"{learned_ip} answers")
        time.sleep(1.5)
        rule = f"pref 10 from {fabric.get_host(source)} to {fabric.get_host(destination)} ipproto udp dport 1800 iif lo lookup 100"
        if not is_control:
            run_command("ip rule add " + rule)
        client.send_frame(encode_frame(BROADCAST_MAC, client.mac, 0x806, encode_arp(1, client.mac, client.ip, learned_ip)) + PADDING)
        time.sleep(0.05)
        if not is_control:
            run_command("ip rule del " + rule)
        fabric.detach_vm(1, client.mac, vni)
        fabric.detach_vm(2, server.mac, vni)
        time.sleep(2)
        frames = receive_all(attach_guest(fabric, 13, 3, vni).open_packet_socket(), DELAY_SECONDS)
        fabric.check_equal(f"requests of the former tenant after a delay from {source} to {destination}", sum(PADDING in frame for frame in frames), 0)


run_scenario(check_product)
