#!/usr/bin/env python3
"""H13, B3: an agent written for 0e3c786 migrates a guest with a VLAN from an upgraded rack process to one of 0e3c786.

The agent makes the two calls of examples/hypervisor-agent.sh at 0e3c786. EVPN_RELEASE is that binary. --control sends the ARP request without a tag.
"""
import os
import time

from guest_harness import BROADCAST_MAC, Guest, encode_arp, encode_frame, pack_hex, run_scenario


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    fabric.binary = os.path.abspath(os.environ["EVPN_RELEASE"])
    fabric.restart_node("rack-2")
    guest = Guest(fabric, 20)
    guest.attach_to(1)
    frame = encode_frame(BROADCAST_MAC, guest.mac, 0x806, encode_arp(1, guest.mac, guest.ip, "192.168.0.1"))
    guest.send_frame(frame if is_control else frame[:12] + pack_hex("81000007") + frame[12:])
    fabric.require_vm_state(1, guest.mac, "durable")
    try:
        guest.migrate_to(2)
    except RuntimeError as error:
        print(error)
    time.sleep(3)
    fabric.check_equal("racks that host the VM", [rack for rack in (1, 2) if fabric.get_vm_state(rack, guest.mac)], [2])


run_scenario(check_product)
