#!/usr/bin/env python3
"""O14: a rack process of 0e3c786 with only standby links and no pending deletion does not stop the upgrade of the others.

A VM is attached while the only switch of its rack has no reflector. --control attaches it before the partition.
"""
from deployment import require_condition, run_scenario
from release import install_binary, list_old_nodes, start_mixed_fabric

RACK_PROCESSES = ["racks-1", "racks-2"]


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1], 2: [2, 3]})
    start_mixed_fabric(deployment, RACK_PROCESSES)
    if is_control:
        deployment.attach_vm(1, 1)
    deployment.partition_nodes(["leaf-1"], deployment.list_nodes("reflectors"))
    require_condition(lambda: "link_standby" in deployment.list_reason_kinds("racks-1"), "the link to leaf-1 is on standby")
    if not is_control:
        deployment.attach_vm(1, 1, should_wait=False)
    install_binary(deployment, deployment.binary, *RACK_PROCESSES)
    deployment.run_evpn("restart racks-1 racks-2 --parallel 1 --settle-timeout 5s -i inventory.yaml")
    deployment.check_equal("racks-2 runs 0e3c786", "racks-2" in list_old_nodes(deployment), False)


run_scenario(check_product)
