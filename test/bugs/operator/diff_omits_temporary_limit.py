#!/usr/bin/env python3
"""O21: 'config diff -i' exits 1 if a node runs with a limit that neither the inventory nor its file has.

--control sets no limit, and expects 0.
"""
from harness.deployment import run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]})
    deployment.start_fabric()
    if not is_control:
        deployment.write_file("temporary.yaml", deployment.read_file("etc/leaf-1.yaml").replace("broadcast_rate: 2000", "broadcast_rate: 5"))
        deployment.run_evpn("config apply temporary.yaml --admin run/leaf-1/admin.sock", 0)
    deployment.check_equal("exit status of 'config diff -i'", deployment.run_evpn("config diff -i inventory.yaml")[0], 0 if is_control else 1)


run_scenario(check_product)
