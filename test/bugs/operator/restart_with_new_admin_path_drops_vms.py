#!/usr/bin/env python3
"""H12, O13: a rack process keeps its VMs over the 'evpn restart' that 'config apply -i' asks for after a rename."""
from harness.deployment import require_condition, run_scenario
from harness.system import wait_until
from harness.tap_guests import Guest


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]})
    deployment.start_fabric()
    receiver, sender = Guest(1).attach_device(deployment, 1), Guest(2).attach_device(deployment, 2)
    require_condition(lambda: sender.can_reach(receiver), "the guest in rack 1 receives")

    # Both edits need a restart. The name is part of the path of the admin socket.
    if is_control:
        deployment.inventory["bfd_interval"] = "60ms"
    else:
        deployment.inventory["rack_processes"][0]["name"] = "racks-north"
    deployment.write_inventory()
    # A refusal by either command is correct, if the guest keeps its network.
    deployment.run_evpn("config apply -i inventory.yaml")
    deployment.run_evpn(f"restart {deployment.list_nodes('rack_processes')[0]} -i inventory.yaml --settle-timeout 10s")
    deployment.check_equal("the guest in rack 1 receives within 10 s", wait_until(lambda: sender.can_reach(receiver), 10), True)
    deployment.check_equal("'vm list' has the guest", receiver.mac in deployment.run_evpn("vm list -i inventory.yaml")[1], True)


run_scenario(check_product)
