#!/usr/bin/env python3
"""O18: 'config apply' keeps a rack with an inactive guest, also if its rack process leaves the inventory with it.

--control keeps the rack process in the inventory, with another rack.
"""
from harness.deployment import require_condition, run_scenario
from harness.system import wait_until
from harness.tap_guests import Guest
from harness.testbed import VNI


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [1, 2]})
    processes = deployment.inventory["rack_processes"]
    if is_control:
        processes[1]["racks"].append({"id": 3, "switches": ["leaf-1", "leaf-2"]})
        deployment.write_inventory()
    deployment.start_fabric()
    sender, guest = Guest(1).attach_device(deployment, 1), Guest(2).attach_device(deployment, 2, inactive=True)
    require_condition(lambda: deployment.get_rack(sender.mac) == 1, "the sender is learned")
    if is_control:
        del processes[1]["racks"][0]
    else:
        del processes[1]
    deployment.write_inventory()
    deployment.check_equal("exit status of config apply", deployment.run_evpn("config apply -i inventory.yaml")[0], 1)
    deployment.call_api("racks-2", "vm/activate", {"rack": 2, "vni": VNI, "mac": guest.mac})
    deployment.check_equal("the activated guest receives", wait_until(lambda: sender.can_reach(guest), 8), True)


run_scenario(check_product)
