#!/usr/bin/env python3
"""O6: the switches of a retired reflector get another one (docs/incidents.md, Retire its nodes)."""
import re
import time

from harness.deployment import run_scenario


def check_product(deployment, is_control):
    def list_reflectors():
        return sorted(set(re.findall(r"10\.255\.0\.(\d+)", deployment.read_file("etc/leaf-1.yaml"))))

    deployment.build_inventory({1: [1, 2]}, reflector_count=3)
    if not is_control:
        deployment.inventory["switches"][0]["reflectors"] = ["rr-1", "rr-2"]
        deployment.write_inventory()
    deployment.start_fabric()
    name = f"rr-{list_reflectors()[0]}"
    deployment.stop_nodes(name)
    time.sleep(4)
    if deployment.run_evpn(f"retire {name} -i inventory.yaml")[0] == 0:
        deployment.check_true("leaf-1 has at least 2 reflectors", len(list_reflectors()) >= 2, list_reflectors())


run_scenario(check_product)
