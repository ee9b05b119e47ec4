#!/usr/bin/env python3
"""O19, O23: 'config apply -i' saves only a file with which the node can start, so its unit restarts it after any exit.

The inventory renames a switch that runs under its rendered unit. The switch then crashes. --control changes bfd_interval, which needs a restart too.
"""
import time

from harness.deployment import run_scenario
from harness.units import DEFAULT_DIRECTORIES, ServiceManager


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]}, **DEFAULT_DIRECTORIES)
    manager = ServiceManager(deployment)
    deployment.wait_until_settled()
    switch = deployment.inventory["switches"][0]
    if is_control:
        deployment.inventory["bfd_interval"] = "60ms"
    else:
        switch["name"] = deployment.inventory["rack_processes"][0]["racks"][0]["switches"][0] = "leaf-a"
    deployment.write_inventory()
    deployment.run_evpn("config apply -i inventory.yaml")
    manager.run_systemctl("kill --kill-who=main --signal=SIGKILL evpn-leaf-1")
    time.sleep(1)
    status = deployment.run_evpn(f"deploy ready -i inventory.yaml {switch['name']} --timeout 15s")[0]
    deployment.check_true("the switch serves within 15 s of its crash", status == 0, manager.describe_unit("leaf-1"))


run_scenario(check_product)
