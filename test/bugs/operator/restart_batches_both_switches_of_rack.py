#!/usr/bin/env python3
"""O13: 'evpn restart' never restarts two switches of one rack at once, also if a cut-off site's reflector has restarted."""
import time

from harness.deployment import require_condition, run_scenario
from harness.tap_guests import Flow, Guest


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4], 3: [5, 6]}, reflector_count=3)
    for entry in deployment.inventory["reflectors"][1:]:
        entry["site"] = 1
    for entry in deployment.inventory["switches"][2:]:
        entry.update(site=1, reflectors=["rr-2", "rr-3"])
    deployment.write_inventory()
    deployment.start_fabric()
    deployment.attach_vm(1, 1)
    receiver, sender = Guest(2).attach_device(deployment, 2), Guest(3).attach_device(deployment, 3)
    require_condition(lambda: sender.can_reach(receiver), "the guest in rack 2 receives")
    time.sleep(3)

    deployment.partition_nodes(["rr-1", "leaf-1", "leaf-2"], ["rr-2", "rr-3", "leaf-3", "leaf-4", "leaf-5", "leaf-6"])
    if not is_control:
        deployment.stop_nodes("rr-1")
        deployment.start_nodes("rr-1")
    time.sleep(5)
    deployment.run_evpn("deploy ready rr-1 rr-2 -i inventory.yaml --timeout 20s", 0)
    flow = Flow(sender, receiver)
    output = deployment.run_evpn("restart leaf-3 leaf-4 -i inventory.yaml --settle-timeout 15s")[1]
    print("flow within site 1:", flow.stop_sending())
    deployment.check_equal("one batch has both switches of rack 2", "leaf-3 leaf-4" in output, False)


run_scenario(check_product)
