#!/usr/bin/env python3
"""O18: 'config apply -i' removes an empty rack that has static_segments, and no entry of it stays. --control omits static_segments."""
from harness.deployment import require_condition, run_scenario
from harness.system import wait_until
from harness.testbed import VNI

RACK_MAC = "be:ff:ff:00:00:03"


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]})
    racks = deployment.inventory["rack_processes"][0]["racks"]
    racks.append({"id": 3, "switches": ["leaf-1", "leaf-2"], **({} if is_control else {"static_segments": [VNI]})})
    deployment.write_inventory()
    deployment.start_fabric()
    deployment.attach_vm(2, 1)
    require_condition(lambda: is_control or deployment.get_rack(RACK_MAC, "leaf-3") == 3, "the static entry is advertised")

    racks.pop()
    deployment.write_inventory()
    deployment.check_equal("the exit status of 'config apply'", deployment.run_evpn("config apply -i inventory.yaml")[0], 0)
    for name in ("rr-1", "rr-2", "leaf-3"):
        wait_until(lambda: deployment.get_rack(RACK_MAC, name) is None)
        deployment.check_equal(f"the rack of the static entry in {name}", deployment.get_rack(RACK_MAC, name), None)


run_scenario(check_product)
