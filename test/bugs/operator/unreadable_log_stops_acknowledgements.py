#!/usr/bin/env python3
"""C24: a running reflector rewrites a store of which one file is lost to lasting I/O errors, so the fabric acknowledges again.

Each read and sync of the write-ahead log of rr-1 fails with EIO. The rest of its disk works. --control fails only the syncs.
"""
import os

from harness.deployment import run_scenario
from harness.release import get_vm_state
from harness.storage import attach_during_read_errors
from harness.system import wait_until


def check_product(deployment, is_control):
    store_path, mac = attach_during_read_errors(deployment, is_control)
    is_durable = wait_until(lambda: get_vm_state(deployment, 1, mac) == "durable", 20, 0.2)
    print("\n".join(line for line in deployment.read_file("rr-1.log").splitlines() if "ERROR" in line)[-1200:])
    deployment.check_true("the next VM is durable within 20 s", is_durable, f"reasons of rr-1: {deployment.list_reason_kinds('rr-1')}")
    if not is_durable:
        deployment.run_evpn("show status -i inventory.yaml")
        os.rename(store_path, deployment.get_path("removed-store"))
        print("durable after the store is moved away:", wait_until(lambda: get_vm_state(deployment, 1, mac) == "durable", 15, 0.2))


run_scenario(check_product)
