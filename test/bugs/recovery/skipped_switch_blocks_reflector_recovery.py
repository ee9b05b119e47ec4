#!/usr/bin/env python3
"""C30, B3, O6: a switch that was down while one of its racks was retired must not keep restarted reflectors from serving."""
import time

from harness.deployment import require_condition, run_scenario
from harness.system import wait_until


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [1, 2], 3: [3, 4]})
    deployment.start_fabric()
    mac = deployment.attach_vm(1, 1)
    deployment.stop_nodes("leaf-1", "racks-2")
    require_condition(lambda: deployment.run_evpn("retire racks-2 -i inventory.yaml --dry-run", is_quiet=True)[0] == 0, "rack 2 can be retired")
    if not is_control:
        deployment.run_evpn("retire racks-2 -i inventory.yaml")
    deployment.start_nodes("leaf-1")
    time.sleep(2)
    for name in "rr-1", "rr-2":
        deployment.stop_nodes(name)
        deployment.start_nodes(name)
        is_serving = wait_until(lambda: deployment.get_status(name).get("serving"), 15)
        deployment.check_true(f"{name} serves within 15 s of its restart", is_serving, deployment.list_reason_kinds(name))
    deployment.migrate_vm(mac, 1, 3)
    wait_until(lambda: deployment.get_rack(mac, "leaf-3") == 3, 5)
    deployment.check_equal("rack of the VM on its new switch leaf-3, 5 s after its move", deployment.get_rack(mac, "leaf-3"), 3)
    deployment.run_evpn("config apply -i inventory.yaml --skip-unreachable --settle-timeout 10s")
    is_serving = wait_until(lambda: deployment.get_status("leaf-1").get("serving"), 10)
    deployment.check_true("leaf-1 serves after the inventory is applied again", is_serving, deployment.list_reason_kinds("leaf-1"))


run_scenario(check_product)
