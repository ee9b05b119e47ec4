#!/usr/bin/env python3
"""O14: a rack whose only switch has no reflector does not stop a rolling restart. --control gives that rack a second switch."""
from harness.deployment import require_condition, run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2] if is_control else [1], 2: [2, 3]})
    deployment.start_fabric()
    deployment.attach_vm(1, 1)
    deployment.wait_until_settled()
    deployment.partition_nodes(["leaf-1"], deployment.list_nodes("reflectors"))
    require_condition(lambda: "link_standby" in deployment.list_reason_kinds("racks-1"), "the link to leaf-1 is on standby")
    deployment.run_evpn("restart racks-1 racks-2 --parallel 1 --settle-timeout 15s -i inventory.yaml")
    deployment.check_equal("restart count of racks-2", deployment.read_file("racks-2.log").count("msg=started") - 1, 1)


run_scenario(check_product)
