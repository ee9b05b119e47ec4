#!/usr/bin/env python3
"""O5: a restored backup takes effect although the nodes have already started again with empty disks, as their units do."""
import shutil
import signal
import time

from harness.deployment import require_condition, run_scenario
from harness.release import wait_and_check_equal

VM_COUNT, RETENTION_SECONDS = 10, 3


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [1, 2]}, tombstone_retention=f"{RETENTION_SECONDS}s")
    deployment.start_fabric()
    for number in range(1, VM_COUNT + 1):
        # The address stays until address_timeout (300 s), and no rack announces it again.
        deployment.detach_vm(1, deployment.attach_vm(1, number), migration=True)
    deployment.run_evpn("backup --output fabric.tar.gz -i inventory.yaml", 0)
    deployment.stop_nodes(*deployment.list_nodes())
    deployment.delete_reflector_stores()
    if not is_control:
        deployment.start_nodes(*deployment.list_nodes())
        deployment.wait_until_settled()
    time.sleep(3 * RETENTION_SECONDS)
    if not is_control:
        deployment.stop_nodes("rr-1", signal_number=signal.SIGTERM)
        shutil.rmtree(deployment.get_path("state", "rr-1"))
    deployment.run_evpn("restore fabric.tar.gz --config etc/rr-1.yaml", 0)
    deployment.start_nodes("rr-1")
    require_condition(lambda: deployment.get_status("rr-1"), "rr-1 answers")
    deployment.start_nodes(*[name for name in deployment.list_nodes() if name not in deployment.processes])
    deployment.wait_until_settled()
    print(deployment.read_file("rr-1.log").split("msg=started")[-1])
    for name in ("rr-1", "rr-2"):
        wait_and_check_equal(deployment, f"address count of {name}", lambda: len(deployment.get_locations(name)), VM_COUNT, 5)


run_scenario(check_product)
