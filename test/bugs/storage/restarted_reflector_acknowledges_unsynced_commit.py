#!/usr/bin/env python3
"""C19, C22, C23: a reflector with a failing disk acknowledges nothing, and an acknowledged address outlasts a power loss.

Every sync of the only reflector fails with EIO, so a new VM stays pending. The reflector is restarted on that disk. The VM then becomes
durable, although no sync has succeeded and the reflector reports disk_failing. A power loss loses the address.

Cause: Store.Load (sys/store/store.go) reads the failed commit from the page cache, and syncs nothing. Writer.IsStored
(replication/durability/writer.go) takes every restored record for durable, and does not know that the store has failed to open
for commits. --control leaves out the restart.
"""
import os
import time

from harness.disk_faults import remount_disk, shut_down_disk
from harness.fabric import format_ip, format_mac
from harness.recovery import run_scenario
from harness.storage import mount_large_disk
from harness.system import require_condition, wait_until

STRACE = ["strace", "-f", "-o", os.devnull, "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:error=EIO"]


def has_failing_disk(fabric):
    return fabric.has_status("reflector-1", "serving") and {"kind": "disk_failing"} in fabric.get_status("reflector-1").get("reasons", [])


def check_product(fabric, is_control):
    disk = fabric.cleanups.enter_context(mount_large_disk(fabric.get_path("disk")))
    fabric.build_configs({1: [1]})
    fabric.configs["reflector-1"]["data_dir"] = disk + "/data"
    fabric.start_nodes()
    fabric.attach_durable_vm(1, 1, managed=True)
    time.sleep(1)
    fabric.start_process("strace", [*STRACE, "-p", str(fabric.processes["reflector-1"].pid)])
    require_condition(lambda: "attached" in fabric.read_log("strace"), "strace has attached")
    mac = format_mac(2)
    fabric.attach_vm(1, mac=mac, ip=format_ip(2), managed=True)
    require_condition(lambda: has_failing_disk(fabric), "reflector-1 reports disk_failing")
    if not is_control:
        # The process keeps its ID, so strace stays attached.
        fabric.call_api("reflector-1", "restart")
        time.sleep(1)
        require_condition(lambda: has_failing_disk(fabric), "reflector-1 reports disk_failing again")
    is_durable = wait_until(lambda: fabric.get_vm_state(1, mac) == "durable", 10)

    shut_down_disk(disk)
    fabric.stop_nodes(*fabric.processes)
    remount_disk(disk)
    fabric.start_without_waiting("reflector-1", "switch-1")
    require_condition(lambda: fabric.has_status("reflector-1", "serving"), "reflector-1 serves", 20)
    rack = fabric.get_rack(mac)
    fabric.check_true("a durable address outlasts the power loss", not is_durable or rack == 1, f"durable: {is_durable}, rack: {rack}")


run_scenario(check_product)
