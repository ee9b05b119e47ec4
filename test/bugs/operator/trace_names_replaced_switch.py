#!/usr/bin/env python3
"""O27, O8: 'trace' follows a frame to a replacement switch that has the address of a removed one, and another router ID."""
from harness.deployment import require_condition, run_scenario
from harness.tap_guests import Guest


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 9]})
    deployment.start_fabric()
    sender, receiver = Guest(1).attach_device(deployment, 1), Guest(2).attach_device(deployment, 2)
    deployment.stop_nodes("leaf-9")
    require_condition(lambda: deployment.run_evpn("retire leaf-9 -i inventory.yaml --dry-run")[0] == 0, "no node hears leaf-9")
    if is_control:
        deployment.run_evpn("retire leaf-9 -i inventory.yaml", 0)
    deployment.inventory["switches"][3]["router_id"] = "10.0.0.4"
    deployment.write_inventory()
    deployment.install_nodes("leaf-9")
    deployment.start_nodes("leaf-9")
    require_condition(lambda: deployment.get_status("leaf-9"), "the replacement answers")
    deployment.run_evpn("config apply -i inventory.yaml", 0)
    deployment.wait_until_settled()
    deployment.run_evpn("restart leaf-1 leaf-2 -i inventory.yaml", 0)
    deployment.run_evpn("drain leaf-3 -i inventory.yaml", 0)
    require_condition(lambda: sender.can_reach(receiver), "the guest in rack 2 receives")
    deployment.check_equal("exit status of trace", deployment.run_evpn(f"trace {sender.ip} {receiver.ip} -i inventory.yaml")[0], 0)


run_scenario(check_product)
