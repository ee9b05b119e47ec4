#!/usr/bin/env python3
"""O20: 'config apply' completes if one edit removes a working reflector and exchanges the switches of two racks.

--control makes the two edits one after the other.
"""
from harness.deployment import run_scenario

APPLY_COMMAND = "config apply -i inventory.yaml --settle-timeout 8s"


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]}, reflector_count=3)
    deployment.start_fabric()
    deployment.attach_vm(1, 1)
    deployment.attach_vm(2, 2)

    del deployment.inventory["reflectors"][1]
    if is_control:
        deployment.write_inventory()
        deployment.run_evpn(APPLY_COMMAND, 0)
    first_rack, second_rack = (entry["racks"][0] for entry in deployment.inventory["rack_processes"])
    first_rack["switches"], second_rack["switches"] = second_rack["switches"], first_rack["switches"]
    deployment.write_inventory()
    exit_statuses = [deployment.run_evpn(APPLY_COMMAND)[0] for _ in range(2)]
    deployment.check_equal("exit statuses of two runs", exit_statuses, [0, 0])


run_scenario(check_product)
