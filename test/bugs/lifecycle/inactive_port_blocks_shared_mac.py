#!/usr/bin/env python3
"""H15: a MAC that a port lists in macs is reachable there, although it is the own MAC of an inactive port of that rack.

--control detaches the inactive port first.
"""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    client, primary, backup = Guest(fabric, 10).attach_and_wait(2), Guest(fabric, 20), Guest(fabric, 21, has_ipv4=False)
    primary.attach_to(1, mac=primary.mac, inactive=True)
    fabric.require_vm_state(1, primary.mac, "inactive")
    if is_control:
        primary.detach_from_rack()
    backup.attach_to(1, mac=backup.mac, macs=[primary.mac])
    backup.run_command(f"ip link set eth0 address {primary.mac}")
    time.sleep(2)
    backup.run_command(f"ip address add {primary.ip}/24 dev eth0")
    backup.send_frame(encode_frame(BROADCAST_MAC, primary.mac, 0x806, encode_arp(1, primary.mac, primary.ip, primary.ip)))
    time.sleep(1)
    reply_count = client.count_ping_replies(primary.ip, 20)
    fabric.check_true("the backup answers pings", reply_count > 0, f"{reply_count} replies to 20 requests")


run_scenario(check_product)
