#!/usr/bin/env python3
"""O19, O20: 'config apply --skip-unreachable' keeps a rack's last link and a switch's last session after a change of 'listen'.

--control changes the port of only one of the two nodes.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.system import wait_until
from harness.tap_guests import Guest


def apply_new_port(deployment, entries):
    for entry in entries:
        entry["listen"] = entry["listen"].split(":")[0] + ":1700"
    deployment.write_inventory()
    # The refusal suggests --skip-unreachable.
    deployment.run_evpn("config apply -i inventory.yaml", 1)
    deployment.run_evpn("config apply --skip-unreachable --settle-timeout 8s -i inventory.yaml")
    time.sleep(2)


def check_product(deployment, is_control):
    node_count, racks = 1 if is_control else 2, {1: [1, 2], 2: [3, 4]}
    deployment.build_inventory(racks)
    deployment.start_fabric()
    receiver, sender = Guest(1).attach_device(deployment, 1), Guest(2).attach_device(deployment, 2)
    require_condition(lambda: sender.can_reach(receiver), "the guest in rack 1 receives")
    apply_new_port(deployment, deployment.inventory["switches"][:node_count])
    deployment.check_equal("the guest in rack 1 receives", wait_until(lambda: sender.can_reach(receiver), 8), True)

    deployment.build_inventory(racks)
    deployment.run_evpn("config apply -i inventory.yaml", 0)
    deployment.wait_until_settled()
    apply_new_port(deployment, deployment.inventory["reflectors"][:node_count])
    deployment.check_equal("leaf-1 serves", wait_until(lambda: deployment.get_status("leaf-1").get("serving"), 8), True)


run_scenario(check_product)
