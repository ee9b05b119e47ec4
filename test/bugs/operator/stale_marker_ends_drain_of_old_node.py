#!/usr/bin/env python3
"""O12: 'restart -i' keeps an operator's drain of a switch of 0e3c786, also after an earlier one was killed.

--control deletes the marker of the killed command.
"""
import glob
import os

from deployment import require_condition, run_scenario
from release import install_binary, list_old_nodes, start_mixed_fabric


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]})
    start_mixed_fabric(deployment, ["leaf-1"])
    restart = deployment.start_evpn("restart leaf-1 -i inventory.yaml")
    deployment.cleanups.callback(restart.kill)
    require_condition(lambda: "drained" in deployment.list_reason_kinds("leaf-1"), "restart drains leaf-1")
    restart.kill()
    restart.communicate()
    for command in "undrain", "drain":
        deployment.run_evpn(f"{command} leaf-1 --admin run", 0)
    for path in glob.glob(deployment.get_path("*.drain")) if is_control else []:
        os.remove(path)
    install_binary(deployment, deployment.binary, "leaf-1")
    deployment.run_evpn("restart leaf-1 -i inventory.yaml", 0)
    require_condition(lambda: not list_old_nodes(deployment), "leaf-1 is upgraded")
    deployment.check_equal("reasons of leaf-1", deployment.list_reason_kinds("leaf-1"), ["drained"])


run_scenario(check_product)
