#!/usr/bin/env python3
"""H16, H17: after a guest announces 200 IPs, none of them is answered with the MAC of its former owner.

The last 20 had another owner. With --control, the guest announces only those.
"""
import subprocess
import time

from harness.fabric import run_scenario
from harness.guest_helpers import announce_ips, resolve_ips, take_control_flag
from harness.guests import Guest

IS_CONTROL = take_control_flag()
OWN_IPS = [f"192.168.1.{number}" for number in range(1, 181)]
MOVED_IPS = [f"192.168.0.{number}" for number in range(101, 121)]
ANNOUNCEMENT_COUNT = 5


def change_addresses(guest, action, ips):
    with guest.enter_namespace():
        subprocess.run(["ip", "-batch", "-"], input="".join(f"address {action} {ip}/32 dev eth0\n" for ip in ips), text=True, check=True)


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    former_owner, new_owner, client = (Guest(fabric, rack).attach_and_wait(rack) for rack in (1, 2, 3))
    change_addresses(new_owner, "add", OWN_IPS)
    change_addresses(former_owner, "add", MOVED_IPS)
    announce_ips(former_owner, MOVED_IPS)
    time.sleep(2)

    change_addresses(former_owner, "del", MOVED_IPS)
    change_addresses(new_owner, "add", MOVED_IPS)
    announce_ips(new_owner, (MOVED_IPS if IS_CONTROL else OWN_IPS + MOVED_IPS) * ANNOUNCEMENT_COUNT)
    time.sleep(6)
    replies = resolve_ips(client, MOVED_IPS, 1).values()
    fabric.check_equal(f"IPs of {len(MOVED_IPS)} answered with the former owner 6 s after their announcement", sum(former_owner.mac in macs for macs in replies), 0)
    fabric.check_equal("IPs answered with the new owner", sum(new_owner.mac in macs for macs in replies), len(MOVED_IPS))


run_scenario(check_product)
