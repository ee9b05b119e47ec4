#!/usr/bin/env python3
"""O14: after SIGKILL of 'restart --admin', the next one ends its drain of a switch of 0e3c786. --control uses the inventory."""
from deployment import require_condition, run_scenario
from release import install_binary, start_mixed_fabric


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]})
    start_mixed_fabric(deployment, ["leaf-1"])
    install_binary(deployment, deployment.binary, "leaf-1")
    command = "restart leaf-1 " + ("-i inventory.yaml" if is_control else "--admin run")
    restart = deployment.start_evpn(command)
    deployment.cleanups.callback(restart.kill)
    require_condition(lambda: "drained" in deployment.list_reason_kinds("leaf-1"), "restart drains leaf-1")
    restart.kill()
    restart.communicate()
    deployment.run_evpn(command, 0)
    deployment.check_equal("leaf-1 is drained", "drained" in deployment.list_reason_kinds("leaf-1"), False)


run_scenario(check_product)
