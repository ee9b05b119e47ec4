#!/usr/bin/env python3
"""O23: a rendered unit starts its node with the inventory's state_directory, or 'deploy render' refuses that.

The directory /home/evpn exists and belongs to the user evpn. --control uses /srv/evpn.
"""
from harness.deployment import run_scenario
from harness.units import DEFAULT_DIRECTORIES, ServiceManager


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]}, **{**DEFAULT_DIRECTORIES, "state_directory": "/srv/evpn" if is_control else "/home/evpn"})
    status, output = deployment.run_evpn("deploy render inventory.yaml --output rendered", is_quiet=True)
    if status != 0:
        deployment.check_true("the refusal names the key", "state_directory" in output, output)
        return
    manager = ServiceManager(deployment)
    status = deployment.run_evpn("deploy ready -i inventory.yaml --timeout 15s")[0]
    deployment.check_true("every node serves within 15 s", status == 0, "rr-1: " + manager.describe_unit("rr-1"))


run_scenario(check_product)
