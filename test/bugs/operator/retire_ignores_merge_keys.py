#!/usr/bin/env python3
"""O6, L17: 'evpn retire' removes a dead switch from an inventory that uses a YAML merge key."""
import time

from harness.deployment import run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2, 3], 2: [1, 2, 3]})
    if not is_control:
        setting = '"switches": ["leaf-1", "leaf-2", "leaf-3"]'
        head, middle, tail = deployment.read_file("inventory.yaml").split(setting)
        deployment.write_file("inventory.yaml", f"{head}<<: &row {{{setting}}}{middle}<<: *row {tail}")
    deployment.start_fabric()
    deployment.stop_nodes("leaf-3")
    time.sleep(5)
    deployment.check_equal("exit status of retire", deployment.run_evpn("retire leaf-3 -i inventory.yaml")[0], 0)
    deployment.check_equal("occurrences of leaf-3 in the inventory", deployment.read_file("inventory.yaml").count("leaf-3"), 0)


run_scenario(check_product)
