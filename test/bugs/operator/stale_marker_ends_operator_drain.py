#!/usr/bin/env python3
"""O12: 'restart' keeps an operator's drain of an upgraded switch. --control does not kill the first upgrade."""
from deployment import require_condition, run_scenario
from release import install_binary, start_mixed_fabric


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]})
    start_mixed_fabric(deployment, ["leaf-1"])
    install_binary(deployment, deployment.binary, "leaf-1")
    restart = deployment.start_evpn("restart leaf-1 -i inventory.yaml")
    deployment.cleanups.callback(restart.kill)
    require_condition(lambda: "drained" in deployment.list_reason_kinds("leaf-1"), "restart drains leaf-1")
    if not is_control:
        restart.kill()
    restart.communicate(timeout=60)
    for command in ("undrain", "restart", "drain"):
        deployment.run_evpn(f"{command} leaf-1 --admin run", 0)
    deployment.run_evpn("restart leaf-1 -i inventory.yaml", 0)
    deployment.check_equal("reasons of leaf-1", deployment.list_reason_kinds("leaf-1"), ["drained"])


run_scenario(check_product)
