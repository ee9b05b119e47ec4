#!/usr/bin/env python3
"""O14, O15, C39: 'evpn restart' brings a switch with a stalled disk back or leaves it running, and SIGTERM ends it.

The switches have a STATE_DIRECTORY, as in their units. Its disk stalls, and a VM moves. leaf-1 accepts the restart, closes its sockets and
hangs in execve, so no supervisor sees an exit. leaf-3 outlasts SIGTERM and SIGKILL.

Cause: a thread of the switch writes the record log (internal/sys/recordlog), and process.checkDisksAndSettings (internal/daemon/restart.go)
checks only the drain file. --control moves no VM during the stall.
"""
import os
import signal
import time

from harness.deployment import run_scenario
from harness.disk_faults import freeze_disk, mount_disk
from harness.system import wait_until


def check_product(fabric, is_control):
    disk = fabric.cleanups.enter_context(mount_disk(fabric.get_path("switch-state")))
    os.environ["STATE_DIRECTORY"] = disk
    fabric.build_inventory({1: [1, 2], 2: [3, 4]})
    fabric.start_fabric()
    mac = fabric.attach_vm(1, 1)
    fabric.attach_vm(2, 2)
    with freeze_disk(disk):
        if not is_control:
            fabric.migrate_vm(mac, 1, 2)
        time.sleep(2)
        fabric.run_evpn("restart leaf-1 -i inventory.yaml --settle-timeout 10s")
        fabric.check_true("leaf-1 serves", fabric.get_status("leaf-1").get("serving"), fabric.read_log("leaf-1").splitlines()[-1])
        process = fabric.processes["leaf-3"]
        for number in signal.SIGTERM, signal.SIGKILL:
            process.send_signal(number)
            fabric.check_true(f"leaf-3 has exited 5 s after {number.name}", wait_until(lambda: process.poll() is not None, 5))


run_scenario(check_product)
