#!/usr/bin/env python3
"""C23, O14, O15: a reflector with a failing disk keeps serving, and 'evpn restart' brings it back or leaves it running.

docs/operations.md: a node that has "a failing disk ... restarts, and may come back with the same reasons". The file system of
rr-1 has become read-only after an error, as with errors=remount-ro. rr-1 serves, and reports disk_failing. 'evpn restart' stops
it, and it stays down. The other nodes are not restarted.

Cause: resources.checkAvailable (daemon/nextstart.go) skips the directory in use, since "a node also starts on a disk that has become
read-only". That holds only for a rack process: acquireLock (sys/store/directory.go) opens LOCK for writing.
--control leaves the disk writable.
"""
from harness.deployment import require_condition, run_scenario
from harness.storage import mount_large_disk
from harness.system import run_command


def check_product(fabric, is_control):
    disk = fabric.cleanups.enter_context(mount_large_disk(fabric.get_path("state", "rr-1")))
    fabric.build_inventory({1: [1, 2]})
    fabric.start_fabric()
    fabric.attach_vm(1, 1)
    if not is_control:
        run_command(f"mount -o remount,errors=remount-ro,abort {disk}")
        fabric.attach_vm(1, 2, should_wait=False)
        require_condition(lambda: "disk_failing" in fabric.list_reason_kinds("rr-1"), "rr-1 reports disk_failing")
    fabric.run_evpn("restart --all -i inventory.yaml --settle-timeout 15s")
    fabric.check_true("rr-1 serves", fabric.get_status("rr-1").get("serving"), fabric.read_log("rr-1").splitlines()[-1])


run_scenario(check_product)
