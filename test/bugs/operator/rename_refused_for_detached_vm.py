#!/usr/bin/env python3
"""O13, O20: a rack process without VMs can be renamed, also if it has had some."""
from harness.deployment import run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]})
    deployment.start_fabric()
    if not is_control:
        deployment.detach_vm(1, deployment.attach_vm(1, 1, managed=False))
    deployment.inventory["rack_processes"][0]["name"] = "racks-north"
    deployment.write_inventory()
    deployment.run_evpn("config apply -i inventory.yaml")
    deployment.check_equal("the exit status of 'restart'", deployment.run_evpn("restart racks-north -i inventory.yaml --settle-timeout 10s")[0], 0)
    deployment.check_equal("the exit status of 'config diff'", deployment.run_evpn("config diff -i inventory.yaml")[0], 0)


run_scenario(check_product)
