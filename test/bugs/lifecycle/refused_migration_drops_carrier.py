#!/usr/bin/env python3
"""H6: a --tap guest keeps its carrier when the destination refuses 'evpn vm migrate'."""
import json

from harness.fabric import run_scenario
from harness.guests import Guest


def count_carrier_changes(guest):
    return json.loads(guest.run_command("ip -j -s -s link show eth0"))[0]["stats64"]["tx"]["carrier_changes"]


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    for name in ("switch-3", "switch-4"):
        fabric.configs[name]["links"][0]["segments"] = [200]
    fabric.start_nodes()
    guest = Guest(fabric, 20).attach_and_wait(1, managed=True)
    previous_count = count_carrier_changes(guest)
    # The trigger: the rack process refuses, because it lacks rack 9. In the control, its switches refuse.
    result = fabric.run_vm_command("migrate", 1, guest.mac, "--to-rack", "2" if is_control else "9", "--to-admin", fabric.get_path("rack-2.sock"), must_succeed=False)
    print(f"migrate: exit status {result.returncode}: {result.stderr.strip()}")
    fabric.require_vm_state(1, guest.mac, "durable")
    fabric.check_equal("carrier changes", count_carrier_changes(guest) - previous_count, 0)


run_scenario(check_product)
