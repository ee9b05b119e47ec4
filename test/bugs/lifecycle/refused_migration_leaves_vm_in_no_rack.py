#!/usr/bin/env python3
"""H6: a VM whose guest has raised its MTU is in a rack after 'evpn vm migrate', whether or not that succeeds."""
import time

from harness.fabric import run_scenario
from harness.guests import Guest


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    client, guest = Guest(fabric, 10).attach_and_wait(2), Guest(fabric, 20).attach_and_wait(1, managed=True)
    if not is_control:
        guest.run_command("ip link set eth0 mtu 1500")
    if client.count_ping_replies(guest.ip) < 9:
        raise RuntimeError("the guest does not answer before the migration")
    result = fabric.run_vm_command("migrate", 1, guest.mac, to_rack=2, must_succeed=False)
    print(f"migrate: exit status {result.returncode}: {(result.stdout + result.stderr).strip()}")
    time.sleep(2)
    fabric.check_equal("racks that host the VM", sum(fabric.get_vm_state(rack, guest.mac) is not None for rack in (1, 2)), 1)
    fabric.check_equal("replies to 10 pings", client.count_ping_replies(guest.ip), 10)


run_scenario(check_product)
