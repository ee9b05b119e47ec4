#!/usr/bin/env python3
"""R3: an L3 VNI in use gives a conflict, also while the inventory lists only new reflectors that no switch uses yet.

One edit replaces both reflectors, and the new ones are started. --control leaves the inventory as it is.
"""
import time

from harness.deployment import describe_reflector, run_scenario
from harness.routed import add_network


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]})
    deployment.start_fabric()
    add_network(deployment, "blue", 5000, [101])
    if not is_control:
        deployment.inventory["reflectors"] = [describe_reflector(3), describe_reflector(4)]
        deployment.write_inventory()
        deployment.install_nodes("rr-3", "rr-4")
        deployment.start_nodes("rr-3", "rr-4")
        time.sleep(8)
    status, output = deployment.run_evpn("network create red --vni 5000 -i inventory.yaml")
    deployment.check_true("a second network with that L3 VNI is refused", status != 0, output)
    status, output = deployment.run_evpn("network list -i inventory.yaml")
    deployment.check_true("'network list' has blue, or fails", status != 0 or "blue" in output, output)


run_scenario(check_product)
