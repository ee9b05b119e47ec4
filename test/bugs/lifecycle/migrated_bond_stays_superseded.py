#!/usr/bin/env python3
"""B3, H15: a bond that has failed over is reachable after both of its ports have migrated, the primary first.

Two guests with one MAC emulate the interfaces of an active-backup bond. --control omits the failover.
"""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest
from harness.system import require_condition


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    client, primary = Guest(fabric, 10).attach_and_wait(3), Guest(fabric, 20).attach_and_wait(1)
    backup = Guest(fabric, 21, has_ipv4=False)
    backup.attach_to(1, mac=backup.mac, macs=[primary.mac])
    backup.run_command(f"ip link set eth0 address {primary.mac}")
    time.sleep(2)
    active, standby = (primary, backup) if is_control else (backup, primary)
    standby.run_command("ip address flush dev eth0")
    active.run_command(f"ip address replace {primary.ip}/24 dev eth0")
    active.send_frame(encode_frame(BROADCAST_MAC, primary.mac, 0x806, encode_arp(1, primary.mac, primary.ip, primary.ip)))
    require_condition(lambda: client.count_ping_replies(primary.ip, 2) == 2, "the bond answers pings")
    # The neighbor probes that follow the pings end within 7 s.
    time.sleep(7)
    for guest in primary, backup:
        fabric.run_vm_command("migrate", 1, guest.mac, to_rack=2)
        active.count_ping_replies(client.ip, 10)
    time.sleep(2)
    fabric.check_equal("replies to 40 pings of the bond", client.count_ping_replies(primary.ip, 40), 40)
    fabric.check_true("the bond reaches the client", active.count_ping_replies(client.ip, 20) > 0, f"state in rack 2: {fabric.get_vm_state(2, primary.mac)}")


run_scenario(check_product)
