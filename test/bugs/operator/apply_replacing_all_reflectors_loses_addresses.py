#!/usr/bin/env python3
"""B4, O20: an acknowledged address outlasts the replacement of reflectors by 'config apply -i'.

One edit replaces both reflectors, while the only switch of rack 2 is stopped. --control adds the new ones with one edit, and removes the old ones with a second.
"""
import time

from harness.deployment import describe_reflector, run_scenario


def check_product(deployment, is_control):
    def apply_inventory():
        """Return whether a node has changed. The exit status is 1 in either case, because leaf-3 is skipped."""
        return "applied and saved" in deployment.run_evpn("config apply -i inventory.yaml --skip-unreachable --settle-timeout 15s")[1]

    deployment.build_inventory({1: [1, 2], 2: [3]})
    deployment.start_fabric()
    deployment.attach_vm(1, 1)
    mac = deployment.attach_vm(2, 2, vni=200)
    deployment.stop_nodes("leaf-3")

    new_reflectors = [describe_reflector(3), describe_reflector(4)]
    deployment.inventory["reflectors"] = deployment.inventory["reflectors"] * is_control + new_reflectors
    deployment.write_inventory()
    deployment.install_nodes("rr-3", "rr-4")
    deployment.start_nodes("rr-3", "rr-4")
    time.sleep(5)
    if is_control:
        apply_inventory()
        deployment.inventory["reflectors"] = new_reflectors
        deployment.write_inventory()
    if apply_inventory():
        deployment.stop_nodes("rr-1", "rr-2")
    time.sleep(5)
    names = [name for name in deployment.processes if name.startswith("rr-")]
    deployment.check_true(f"a reflector has {mac} in rack 2", any(deployment.get_rack(mac, name, 200) == 2 for name in names), f"asked {names}")


run_scenario(check_product)
