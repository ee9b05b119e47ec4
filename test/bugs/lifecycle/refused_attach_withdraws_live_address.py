#!/usr/bin/env python3
"""B4, H3: an attach that limits.addresses_per_rack refuses leaves the VM's address in the rack where the VM runs."""
import time

from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest

ADDRESS_LIMIT = 4


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    for name in ("switch-3", "switch-4"):
        fabric.configs[name]["limits"] = {"addresses_per_rack": ADDRESS_LIMIT}
    fabric.start_nodes()
    for number in range(100, 100 + ADDRESS_LIMIT):
        Guest(fabric, number).attach_and_wait(2, managed=True)
    client, guest = Guest(fabric, 10).attach_and_wait(3), InterfaceGuest(fabric, 20, "vm1")
    # The guest is an idle server, and neither side sends ARP during the scenario.
    client.run_command(f"ip neighbor replace {guest.ip} lladdr {guest.mac} dev eth0 nud reachable")
    guest.run_command(f"ip neighbor replace {client.ip} lladdr {client.mac} dev eth0 nud reachable")
    guest.attach_to(1, managed=True)
    fabric.require_vm_state(1, guest.mac, "durable")
    if client.count_ping_replies(guest.ip) < 9:
        raise RuntimeError("the guest does not answer before the refused attach")
    if not is_control:
        InterfaceGuest(fabric, 20, "vm2").stop_guest()
        result = fabric.run_vm_command("attach", 2, guest.mac, "--interface", "vm2", "--managed", must_succeed=False)
        print(f"attach: exit status {result.returncode}: {result.stderr.strip()}")
        if result.returncode == 0:
            raise RuntimeError("the attach in the full rack succeeded")
    time.sleep(3)
    fabric.check_equal("rack of the address", fabric.get_rack(guest.mac), 1)
    fabric.check_equal("state in rack 1", fabric.get_vm_state(1, guest.mac), "durable")
    fabric.check_equal("replies to 30 pings", client.count_ping_replies(guest.ip, 30), 30)


run_scenario(check_product)
