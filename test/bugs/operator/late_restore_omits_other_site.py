#!/usr/bin/env python3
"""O5: a late restore keeps the addresses of a rack without a working link, also if its switch uses other reflectors.

There are three sites with one reflector each. Rack 1 and its switch stay down, so the backup is the only copy of their
addresses. That switch uses rr-1 and rr-2, and the backup is restored on rr-3. --control restores it on rr-1.
"""
import shutil
import signal
import time

from harness.deployment import require_condition, run_scenario
from harness.release import wait_and_check_equal

VM_COUNT, RETENTION_SECONDS = 10, 3
REFLECTORS = ["rr-1", "rr-2", "rr-3"]


def start_survivors(deployment):
    names = [*REFLECTORS, "leaf-2", "racks-2"]
    deployment.start_nodes(*[name for name in names if name not in deployment.processes])
    require_condition(lambda: all(deployment.get_status(name).get("serving") for name in names), "the surviving nodes serve", 30)


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1], 2: [2]}, len(REFLECTORS), tombstone_retention=f"{RETENTION_SECONDS}s")
    for site, reflector in enumerate(deployment.inventory["reflectors"], 1):
        reflector["site"] = site
    deployment.inventory["switches"][0].update(site=1, reflectors=["rr-1", "rr-2"])
    deployment.inventory["switches"][1].update(site=3, reflectors=["rr-3", "rr-2", "rr-1"])
    deployment.write_inventory()
    deployment.start_fabric()
    for number in range(1, VM_COUNT + 1):
        deployment.attach_vm(1, number)
    deployment.run_evpn("backup --output fabric.tar.gz -i inventory.yaml", 0)
    deployment.stop_nodes(*deployment.list_nodes())
    deployment.delete_reflector_stores()
    start_survivors(deployment)
    time.sleep(3 * RETENTION_SECONDS)

    restored_name = "rr-1" if is_control else "rr-3"
    deployment.stop_nodes(restored_name, signal_number=signal.SIGTERM)
    shutil.rmtree(deployment.get_path("state", restored_name))
    deployment.run_evpn(f"restore fabric.tar.gz --config etc/{restored_name}.yaml", 0)
    start_survivors(deployment)
    print(deployment.read_file(f"{restored_name}.log").split("msg=started")[-1])
    for name in REFLECTORS:
        wait_and_check_equal(deployment, f"address count of {name}", lambda: len(deployment.get_locations(name)), VM_COUNT, 5)


run_scenario(check_product)
