#!/usr/bin/env python3
"""O5: a restored backup takes effect although the nodes have already started again with empty disks, as their units do.

Rack 1 and its switch stay down, so the backup is the only copy of their addresses.
"""
import shutil
import signal
import time

from harness.deployment import require_condition, run_scenario
from harness.release import wait_and_check_equal

VM_COUNT, RETENTION_SECONDS = 10, 3


def start_survivors(deployment):
    names = ["rr-1", "rr-2", deployment.list_nodes("switches")[1], deployment.list_nodes("rack_processes")[1]]
    deployment.start_nodes(*[name for name in names if name not in deployment.processes])
    require_condition(lambda: all((deployment.get_status(name) or {}).get("serving") for name in names), "the surviving nodes serve", 30)


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1], 2: [2]}, tombstone_retention=f"{RETENTION_SECONDS}s")
    deployment.start_fabric()
    for number in range(1, VM_COUNT + 1):
        deployment.attach_vm(1, number)
    deployment.run_evpn("backup --output fabric.tar.gz -i inventory.yaml", 0)
    deployment.stop_nodes(*deployment.list_nodes())
    deployment.delete_reflector_stores()
    if not is_control:
        start_survivors(deployment)
    time.sleep(3 * RETENTION_SECONDS)
    if not is_control:
        deployment.stop_nodes("rr-1", signal_number=signal.SIGTERM)
        shutil.rmtree(deployment.get_path("state", "rr-1"))
    deployment.run_evpn("restore fabric.tar.gz --config etc/rr-1.yaml", 0)
    start_survivors(deployment)
    print(deployment.read_file("rr-1.log").split("msg=started")[-1])
    for name in ("rr-1", "rr-2"):
        wait_and_check_equal(deployment, f"address count of {name}", lambda: len(deployment.get_locations(name)), VM_COUNT, 5)


run_scenario(check_product)
