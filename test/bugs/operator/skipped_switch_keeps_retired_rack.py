#!/usr/bin/env python3
"""O6, O20: a switch that was cut off while one of its racks was retired serves again after the next 'config apply'.

--control restarts the switch before that command.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.system import run_command, wait_until


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4], 3: [1, 2]})
    deployment.start_fabric()
    for rack in (1, 2, 3):
        deployment.attach_vm(rack, rack)
    deployment.stop_nodes("racks-3")
    time.sleep(1)
    deployment.isolate_nodes(["leaf-1"])
    deployment.wait_for_closed_sessions(1)
    deployment.run_evpn("retire racks-3 -i inventory.yaml --settle-timeout 8s", 1)
    run_command("nft delete table ip partition")
    if is_control:
        deployment.stop_nodes("leaf-1")
        deployment.start_nodes("leaf-1")
        require_condition(lambda: deployment.get_status("leaf-1"), "leaf-1 answers")
    time.sleep(4)

    deployment.check_equal("exit status of config apply", deployment.run_evpn("config apply -i inventory.yaml --settle-timeout 8s")[0], 0)
    deployment.check_equal("leaf-1 serves", wait_until(lambda: deployment.get_status("leaf-1")["serving"]), True)


run_scenario(check_product)
