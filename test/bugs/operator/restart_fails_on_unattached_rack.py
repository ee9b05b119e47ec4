#!/usr/bin/env python3
"""O14: a rack whose only switch is dead does not stop a rolling restart. --control gives that rack a second switch."""
from harness.deployment import require_condition, run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2] if is_control else [1], 2: [2, 3]})
    deployment.start_fabric()
    deployment.attach_vm(1, 1)
    deployment.wait_until_settled()
    deployment.stop_nodes("leaf-1")
    require_condition(lambda: "link_down" in deployment.list_reason_kinds("racks-1"), "the link to leaf-1 is down")
    for run_count in 1, 2:
        status = deployment.run_evpn("restart racks-1 racks-2 --parallel 1 --settle-timeout 15s -i inventory.yaml")[0]
        deployment.check_equal(f"exit status of run {run_count}", status, 0)
        for name in deployment.list_nodes("rack_processes"):
            deployment.check_equal(f"restart count of {name}", deployment.read_file(name + ".log").count("msg=started") - 1, run_count)


run_scenario(check_product)
