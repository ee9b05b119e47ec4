#!/usr/bin/env python3
"""S1: no frame of a detached VM reaches a VM that is attached to its VNI 2 s later.

A rack delivers an ARP claim of an undeclared IP to its other guests once the switch returns it. The underlay delays such a broadcast.
The tenant's VMs are detached. One VM of the next tenant has the sender's MAC, and its neighbor in the rack gets the broadcast.

Cause: NeighborCache.ReturnFrame (internal/edge/learning) omits the send time, and prober.deliverOnBehalf (internal/rack) delivers the
frame as a new one, even if its review has expired. --control delays nothing.
"""
import time

from harness.delay import delay_packets
from harness.deployment import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import receive_all
from harness.routed import attach_guest
from harness.system import run_command

PADDING, DELAY_SECONDS, VNI, CLAIMED_IP = b"data of the former tenant", 4, 101, "10.0.1.77"


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1]})
    fabric.start_fabric()
    sender, neighbor = attach_guest(fabric, 11, 1, VNI), attach_guest(fabric, 12, 1, VNI)
    time.sleep(1.5)
    if not is_control:
        delay_packets([f"from {fabric.get_host('racks-1')} to {fabric.get_host('leaf-1')} ipproto udp dport 1800"], DELAY_SECONDS)
    sender.send_frame(encode_frame(BROADCAST_MAC, sender.mac, 0x806, encode_arp(1, sender.mac, CLAIMED_IP, CLAIMED_IP)) + PADDING)
    time.sleep(0.05)
    if not is_control:
        run_command("ip rule del pref 10")
    for guest in sender, neighbor:
        fabric.detach_vm(1, guest.mac, VNI)
    time.sleep(2)
    attach_guest(fabric, 11, 1, VNI)
    frames = receive_all(attach_guest(fabric, 13, 1, VNI).open_packet_socket(), DELAY_SECONDS)
    fabric.check_equal("broadcasts of the former tenant", sum(PADDING in frame for frame in frames), 0)


run_scenario(check_product)
