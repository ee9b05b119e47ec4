#!/usr/bin/env python3
"""O5: reflectors serve a backup that is restored on each of them, after the fabric has run with empty disks.

Rack 1 and its switch stay down, so the backup is the only copy of their address. --control restores only rr-1.
"""
import shutil
import signal
import time

from harness.deployment import require_condition, run_scenario
from harness.release import get_vm_state, wait_and_check_equal

RETENTION_SECONDS = 3
SURVIVORS = ["rr-1", "rr-2", "leaf-2", "racks-2"]


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1], 2: [2]}, tombstone_retention=f"{RETENTION_SECONDS}s")
    deployment.start_fabric()
    restored_mac = deployment.attach_vm(1, 1)
    deployment.run_evpn("backup --output fabric.tar.gz -i inventory.yaml", 0)
    deployment.stop_nodes(*deployment.list_nodes())
    deployment.delete_reflector_stores()
    deployment.start_nodes(*SURVIVORS)
    require_condition(lambda: all(deployment.get_status(name).get("serving") for name in SURVIVORS), "the surviving nodes serve", 30)
    deployment.attach_vm(2, 2)
    time.sleep(3 * RETENTION_SECONDS)

    names = ["rr-1"] if is_control else ["rr-1", "rr-2"]
    deployment.stop_nodes(*names, signal_number=signal.SIGTERM)
    for name in names:
        shutil.rmtree(deployment.get_path("state", name))
        deployment.run_evpn(f"restore fabric.tar.gz --config etc/{name}.yaml", 0)
    deployment.start_nodes(*names)
    new_mac = deployment.attach_vm(2, 3, should_wait=False)
    wait_and_check_equal(deployment, "rr-1 serves", lambda: deployment.get_status("rr-1").get("serving"), True, 45)
    print("reasons of rr-1:", deployment.list_reason_kinds("rr-1"))
    wait_and_check_equal(deployment, "state of a new VM in rack 2", lambda: get_vm_state(deployment, 2, new_mac), "durable", 5)
    if not deployment.failures:
        wait_and_check_equal(deployment, "rack of the restored address", lambda: deployment.get_rack(restored_mac), 1, 5)


run_scenario(check_product)
