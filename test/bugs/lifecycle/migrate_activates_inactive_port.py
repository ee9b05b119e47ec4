#!/usr/bin/env python3
"""H6, H7: 'evpn vm migrate' of an inactive port, refused or not, leaves the traffic at the source."""
import time

from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    for name in ("switch-5", "switch-6"):
        fabric.configs[name]["links"][0]["segments"] = [200]
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(2)
    source, destination = InterfaceGuest(fabric, 20, "vm1"), InterfaceGuest(fabric, 20, "vm2")
    destination.stop_guest()
    source.attach_to(1, managed=True)
    fabric.require_vm_state(1, source.mac, "durable")
    fabric.run_vm_command("prepare", 1, source.mac, "--to-interface", "vm2", to_rack=2)
    if not is_control:
        result = fabric.run_vm_command("migrate", 2, source.mac, to_rack=3, must_succeed=False)
        print(f"migrate: exit status {result.returncode}: {result.stderr.strip()}")
    time.sleep(3)
    fabric.check_equal("state in rack 2", fabric.get_vm_state(2, source.mac), "inactive")
    fabric.check_equal("rack of the address", fabric.get_rack(source.mac), 1)
    fabric.check_equal("replies to 30 pings to the guest at the source", client.count_ping_replies(source.ip, 30), 30)


run_scenario(check_product)
