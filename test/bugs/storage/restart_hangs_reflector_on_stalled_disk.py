#!/usr/bin/env python3
"""C23, O14, O15: a reflector with a stalled disk keeps serving, and 'evpn restart' brings it back or leaves it running.

docs/operations.md: a node that has "a failing disk ... restarts, and may come back with the same reasons". rr-1 serves, and reports
disk_failing. It accepts /v1/restart, closes its sessions and its admin API, and then hangs for as long as the disk does, so no
supervisor sees an exit. Afterwards it stays drained. A rack process refuses the restart in this state.

Cause: Store.Close (sys/store/store.go) waits for the commit without a timeout, and RunReflector (daemon/reflector.go) adds no
check of the disk to checkNextStart. --control ends the stall before the restart.
"""
import contextlib

from harness.deployment import require_condition, run_scenario
from harness.disk_faults import freeze_disk
from harness.storage import mount_large_disk


def check_product(fabric, is_control):
    disk = fabric.cleanups.enter_context(mount_large_disk(fabric.get_path("state", "rr-1")))
    fabric.build_inventory({1: [1, 2]})
    fabric.start_fabric()
    fabric.attach_vm(1, 1)
    with contextlib.ExitStack() as stall:
        stall.enter_context(freeze_disk(disk))
        fabric.attach_vm(1, 2, should_wait=False)
        require_condition(lambda: "disk_failing" in fabric.list_reason_kinds("rr-1"), "rr-1 reports disk_failing")
        if is_control:
            stall.close()
        fabric.run_evpn("restart --all -i inventory.yaml --settle-timeout 15s")
        fabric.check_true("rr-1 serves", fabric.get_status("rr-1").get("serving"), fabric.read_log("rr-1").splitlines()[-1])


run_scenario(check_product)
