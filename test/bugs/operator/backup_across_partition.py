#!/usr/bin/env python3
"""O3: 'backup' keeps the earlier file while a rack is cut off with a reflector. A dead reflector and switch alone do not stop it."""
import time

from harness.deployment import run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]})
    deployment.start_fabric()
    if is_control:
        deployment.stop_nodes("rr-2", "leaf-4")
    else:
        deployment.partition_nodes(["rr-1", "leaf-1", "leaf-2"], ["rr-2", "leaf-3", "leaf-4"])
    time.sleep(4)
    for rack in 1, 2:
        deployment.attach_vm(rack, rack)
    deployment.write_file("fabric.tar.gz", "earlier")
    deployment.check_equal("exit status of backup", deployment.run_evpn("backup --output fabric.tar.gz -i inventory.yaml")[0], 0 if is_control else 2)
    with open(deployment.get_path("fabric.tar.gz"), "rb") as file:
        deployment.check_equal("the earlier file is kept", file.read() == b"earlier", not is_control)
    if not is_control and not deployment.failures:
        deployment.check_equal("exit status with --force", deployment.run_evpn("backup --force --output part.tar.gz -i inventory.yaml")[0], 0)


run_scenario(check_product)
