#!/usr/bin/env python3
"""C24: a running reflector that stops acknowledging because its store is unreadable names the remedy in its log or status.

Each read and sync of the write-ahead log of rr-1 fails with EIO. --control fails only the syncs.
"""
from harness.deployment import run_scenario
from harness.release import get_vm_state
from harness.storage import attach_during_read_errors
from harness.system import wait_until


def check_product(deployment, is_control):
    store_path, mac = attach_during_read_errors(deployment, is_control)

    def has_remedy():
        return "if the I/O error persists" in deployment.read_file("rr-1.log") + str(deployment.get_status("rr-1"))

    is_right = wait_until(lambda: has_remedy() or get_vm_state(deployment, 1, mac) == "durable", 15, 0.2)
    print("\n".join(line for line in deployment.read_file("rr-1.log").splitlines() if "ERROR" in line))
    deployment.check_true("the next VM is durable, or rr-1 names the remedy, within 15 s", is_right, f"reasons of rr-1: {deployment.list_reason_kinds('rr-1')}")


run_scenario(check_product)
