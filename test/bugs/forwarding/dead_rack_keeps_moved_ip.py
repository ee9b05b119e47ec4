#!/usr/bin/env python3
"""H17: an IP that moves to a silent guest is corrected, also if the former owner's rack process is dead.

With --control, only the former owner's TAP device is deleted, and its rack process keeps running.
"""
import time

from harness.fabric import run_scenario
from harness.guest_helpers import announce_ips, resolve_ips, take_control_flag
from harness.guests import Guest
from harness.system import require_condition

IS_CONTROL = take_control_flag()
VIRTUAL_IP = "192.168.0.200"
REQUEST_COUNT, EXCUSED_REQUEST_COUNT = 25, 5


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    former_owner, new_owner, client = (Guest(fabric, rack).attach_and_wait(rack) for rack in (1, 2, 3))
    former_owner.run_command(f"ip address add {VIRTUAL_IP}/24 dev eth0")
    announce_ips(former_owner, [VIRTUAL_IP])
    time.sleep(1)
    require_condition(lambda: former_owner.mac in resolve_ips(client, [VIRTUAL_IP])[VIRTUAL_IP], f"{VIRTUAL_IP} resolves to {former_owner.mac}")

    if not IS_CONTROL:
        fabric.stop_node("rack-1")
    former_owner.run_command("ip link del eth0")
    time.sleep(1)
    new_owner.run_command(f"ip address add {VIRTUAL_IP}/24 dev eth0")

    replies = [resolve_ips(client, [VIRTUAL_IP], 1)[VIRTUAL_IP] for _ in range(REQUEST_COUNT)][EXCUSED_REQUEST_COUNT:]
    description = f"of the last {len(replies)} of {REQUEST_COUNT} ARP requests, 1 s apart, those answered with the MAC of the"
    fabric.check_equal(f"{description} former owner", sum(former_owner.mac in macs for macs in replies), 0)
    fabric.check_equal(f"{description} new owner", sum(new_owner.mac in macs for macs in replies), len(replies))


run_scenario(check_product)
