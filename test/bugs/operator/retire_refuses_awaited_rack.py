#!/usr/bin/env python3
"""O6: 'retire' of a dead rack ends the reflectors' wait for it, as docs/operations.md advises for rack_awaited."""
import time

from harness.deployment import require_condition, run_scenario
from harness.system import wait_until


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4], 3: [1, 2]}, tombstone_retention="2s")
    deployment.start_fabric()
    for rack in (1, 2):
        deployment.attach_vm(rack, rack, vni=100 * rack)
    deployment.run_evpn("backup --output fabric.tar.gz -i inventory.yaml", 0)
    # The backup becomes older than tombstone_retention, and leaf-3 and leaf-4 learn of a later floor.
    time.sleep(7)
    deployment.stop_nodes("rr-1", "rr-2", "leaf-1", "leaf-2", "racks-1")
    if not is_control:
        deployment.delete_reflector_stores()
        deployment.run_evpn("restore fabric.tar.gz --config etc/rr-1.yaml", 0)
    deployment.start_nodes("rr-1")
    require_condition(lambda: deployment.get_status("rr-1"), "rr-1 answers")
    deployment.start_nodes("rr-2", "leaf-1", "leaf-2")
    wait_until(lambda: all(deployment.get_status(name).get("serving") for name in deployment.processes), 10)
    deployment.run_evpn("show status -i inventory.yaml")
    deployment.check_equal("exit status of retire", deployment.run_evpn("retire racks-1 -i inventory.yaml --settle-timeout 15s")[0], 0)
    is_serving = wait_until(lambda: deployment.get_status("rr-1").get("serving"), 20)
    deployment.check_true("rr-1 serves", is_serving, f"reasons {deployment.list_reason_kinds('rr-1')}")


run_scenario(check_product)
