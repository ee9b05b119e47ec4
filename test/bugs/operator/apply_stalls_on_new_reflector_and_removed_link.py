#!/usr/bin/env python3
"""O20: 'config apply' completes if one edit gives a switch another reflector and takes a rack from it.

--control makes the two edits one after the other.
"""
from harness.deployment import run_scenario

APPLY_COMMAND = "config apply -i inventory.yaml --settle-timeout 8s"


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [1, 3]}, reflector_count=3)
    switch = deployment.inventory["switches"][0]
    switch["reflectors"] = ["rr-1", "rr-2"]
    deployment.write_inventory()
    deployment.start_fabric()
    deployment.attach_vm(1, 1)
    deployment.attach_vm(2, 2)

    switch["reflectors"] = ["rr-1", "rr-3"]
    if is_control:
        deployment.write_inventory()
        deployment.run_evpn(APPLY_COMMAND, 0)
    deployment.inventory["rack_processes"][1]["racks"][0]["switches"] = ["leaf-2", "leaf-3"]
    deployment.write_inventory()
    exit_statuses = [deployment.run_evpn(APPLY_COMMAND)[0] for _ in range(2)]
    deployment.check_equal("exit statuses of two runs", exit_statuses, [0, 0])
    deployment.check_equal("exit status of config diff", deployment.run_evpn("config diff -i inventory.yaml")[0], 0)


run_scenario(check_product)
