#!/usr/bin/env python3
"""O6, O20: 'retire' of a switch's reflectors and of one of its racks gives that switch another reflector.

--control retires the reflectors first, and then the rack.
"""
from harness.deployment import require_condition, run_scenario
from harness.system import wait_until


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4], 3: [1, 2]}, reflector_count=3)
    for index, entry in enumerate(deployment.inventory["switches"]):
        entry["reflectors"] = ["rr-1", "rr-2"] if index < 2 else ["rr-3", "rr-1"]
    deployment.write_inventory()
    deployment.start_fabric()
    for rack in (1, 2, 3):
        deployment.attach_vm(rack, rack)
    deployment.stop_nodes("rr-1", "rr-2", "racks-3")
    require_condition(lambda: deployment.run_evpn("retire rr-1 rr-2 racks-3 -i inventory.yaml --dry-run", is_quiet=True)[0] == 0, "the nodes can be retired")

    for targets in ["rr-1 rr-2", "racks-3"] if is_control else ["rr-1 rr-2 racks-3"]:
        deployment.run_evpn(f"retire {targets} -i inventory.yaml --settle-timeout 8s")
        wait_until(lambda: deployment.get_status("leaf-1")["serving"] and deployment.get_status("leaf-2")["serving"])
    exit_status = deployment.run_evpn("config apply -i inventory.yaml --settle-timeout 8s")[0]
    deployment.check_equal("leaf-1 and leaf-2 serve", [deployment.get_status(name)["serving"] for name in ("leaf-1", "leaf-2")], [True, True])
    deployment.check_equal("exit status of a further config apply", exit_status, 0)
    mac = deployment.attach_vm(1, 10, should_wait=False)
    deployment.check_equal("rack of a new VM on rr-3", wait_until(lambda: deployment.get_rack(mac, "rr-3")), 1)


run_scenario(check_product)
