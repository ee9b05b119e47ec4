#!/usr/bin/env python3
"""H15: a MAC that a port lists in macs fails over to it, although it is the own MAC of another port of that rack.

An active-backup bond uses the MAC of its first interface on both. Two guests with one MAC and IP stand in for it.
--control attaches the backup to another rack.
"""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest, InterfaceGuest


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    client, primary = Guest(fabric, 10).attach_and_wait(3), InterfaceGuest(fabric, 20, "vm1").attach_and_wait(1)
    backup = InterfaceGuest(fabric, 21, "vm2", has_ipv4=False)
    backup.attach_to(2 if is_control else 1, macs=[primary.mac])
    backup.run_command(f"ip link set eth0 address {primary.mac}")
    time.sleep(3)
    for name, former, current in ("failover", primary, backup), ("failback", backup, primary):
        former.run_command("ip address flush dev eth0")
        current.run_command(f"ip address add {primary.ip}/24 dev eth0")
        current.send_frame(encode_frame(BROADCAST_MAC, primary.mac, 0x806, encode_arp(1, primary.mac, primary.ip, primary.ip)))
        time.sleep(1)
        fabric.check_equal(f"replies to 20 pings after the {name}", client.count_ping_replies(primary.ip, 20), 20)


run_scenario(check_product)
