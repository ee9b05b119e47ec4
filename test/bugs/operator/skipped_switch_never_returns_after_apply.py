#!/usr/bin/env python3
"""O19, O20: a switch that 'config apply --skip-unreachable' has skipped during a partition serves again after the next apply.

The edit moves one link of rack 3 from that switch to another. --control applies it only after the partition.
"""
import time

from harness.deployment import run_scenario
from harness.system import run_command, wait_until

APPLY_COMMAND = "config apply -i inventory.yaml --settle-timeout 8s"


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4], 3: [1, 2]})
    deployment.start_fabric()
    for rack in (1, 2, 3):
        deployment.attach_vm(rack, rack)
    deployment.isolate_nodes(["leaf-1", "leaf-2", "racks-1", "racks-3"])
    deployment.wait_for_closed_sessions(1)
    deployment.inventory["rack_processes"][2]["racks"][0]["switches"] = ["leaf-2", "leaf-3"]
    deployment.write_inventory()
    if not is_control:
        deployment.run_evpn(APPLY_COMMAND + " --skip-unreachable", 1)
    run_command("nft delete table ip partition")
    time.sleep(4)

    exit_statuses = [deployment.run_evpn(APPLY_COMMAND)[0] for _ in range(2)]
    deployment.check_equal("leaf-1 serves", wait_until(lambda: deployment.get_status("leaf-1")["serving"]), True)
    deployment.check_equal("exit statuses of two runs of config apply", exit_statuses, [0, 0])


run_scenario(check_product)
