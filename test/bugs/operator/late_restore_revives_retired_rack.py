#!/usr/bin/env python3
"""O5, O6: a late restore does not bring back the addresses of a retired rack for longer than address_timeout.

Rack 1 and its switch are retired after the backup, and their tombstones are collected. Every node stops, the backup is
restored on rr-1, and all but rr-3 start again. --control starts rr-3 too.
"""
import shutil
import time

from harness.deployment import require_condition, run_scenario

VM_COUNT, RETENTION_SECONDS, ADDRESS_TIMEOUT_SECONDS = 10, 3, 5


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1], 2: [2]}, 3, tombstone_retention=f"{RETENTION_SECONDS}s", address_timeout=f"{ADDRESS_TIMEOUT_SECONDS}s")
    deployment.start_fabric()
    for number in range(1, VM_COUNT + 1):
        deployment.attach_vm(1, number)
    deployment.run_evpn("backup --output fabric.tar.gz -i inventory.yaml", 0)
    deployment.stop_nodes("leaf-1", "racks-1")
    deployment.wait_for_closed_sessions(1)
    deployment.run_evpn("retire leaf-1 racks-1 -i inventory.yaml", 0)
    require_condition(lambda: not deployment.call_api("rr-2", "addresses", {"limit": 1}), "collection of the tombstones of rack 1")
    time.sleep(2 * RETENTION_SECONDS)

    names = list(deployment.processes)
    deployment.stop_nodes(*names)
    shutil.rmtree(deployment.get_path("state", "rr-1"))
    deployment.run_evpn("restore fabric.tar.gz --config etc/rr-1.yaml", 0)
    deployment.start_nodes(*[name for name in names if is_control or name != "rr-3"])
    require_condition(lambda: deployment.get_status("rr-1").get("serving"), "rr-1 serves")
    time.sleep(4 * ADDRESS_TIMEOUT_SECONDS)
    for name in ("rr-1", "rr-2"):
        deployment.check_equal(f"address count of {name}", len(deployment.get_locations(name)), 0)


run_scenario(check_product)
