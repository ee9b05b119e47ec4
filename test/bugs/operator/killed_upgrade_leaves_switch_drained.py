#!/usr/bin/env python3
"""docs/operations.md: after SIGKILL, the next 'restart' ends the drains of the killed one, also during the upgrade from 0e3c786."""
from deployment import require_condition, run_scenario
from release import install_binary, list_old_nodes, start_mixed_fabric


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [1, 2]})
    start_mixed_fabric(deployment, [] if is_control else deployment.list_nodes())
    install_binary(deployment, deployment.binary, *deployment.list_nodes())
    restart = deployment.start_evpn("restart --all -i inventory.yaml")
    deployment.cleanups.callback(restart.kill)
    require_condition(lambda: "drained" in deployment.list_reason_kinds("leaf-1"), "restart drains leaf-1", 30)
    restart.kill()
    restart.wait()

    deployment.check_equal("exit status of the second restart", deployment.run_evpn("restart --all -i inventory.yaml")[0], 0)
    deployment.check_equal("drained nodes", [name for name in deployment.list_nodes() if "drained" in deployment.list_reason_kinds(name)], [])
    deployment.check_equal("old nodes", list_old_nodes(deployment), [])


run_scenario(check_product)
