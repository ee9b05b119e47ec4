#!/usr/bin/env python3
"""B3, H12: a VM of the configuration's vms that has migrated from a full disk stays away after a restart, also without the commit.

The caller stops after /v1/vm/migration/begin and the attach at the destination. --control leaves the disk empty.
"""
import contextlib
import os
import time

from harness.fabric import run_scenario
from harness.system import CLONE_NEWNS, call_libc, run_command
from harness.testbed import VNI

MAC = "02:00:00:00:01:14"


def check_operations(fabric, directory, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.configs["rack-1"]["data_dir"] = "rack-1.data"
    fabric.configs["rack-1"]["racks"][0]["vms"] = [{"vni": VNI, "mac": MAC, "ip": "192.168.0.20", "managed": True}]
    fabric.start_nodes()
    fabric.require_vm_state(1, MAC, "durable")
    with contextlib.suppress(OSError), open(os.path.join(directory, "filler"), "ab", buffering=0) as filler:
        while not is_control:
            filler.write(bytes(4096))
    fabric.attach_vm(**fabric.call_api("rack-1", "vm/migration/begin", {"rack": 1, "vni": VNI, "mac": MAC, "to_rack": 2}))
    fabric.require_vm_state(2, MAC, "durable")
    time.sleep(3)
    print(f"state in rack 1 before the restart: {fabric.get_vm_state(1, MAC)}; files: {os.listdir(directory)}")
    fabric.restart_node("rack-1")
    time.sleep(4)
    racks = [change["rack"] for change in reversed(fabric.call_api("reflector-1", "changes", {"vni": VNI, "mac": MAC}))]
    fabric.check_true("rack 1 does not follow rack 2", 1 not in racks[racks.index(2):], f"racks in the changes: {racks}")
    state = fabric.get_vm_state(1, MAC)
    fabric.check_true("state in rack 1", state in (None, "superseded"), f"expected None or superseded, got {state}")


def check_product(fabric, is_control):
    directory = fabric.get_path("rack-1.data")
    os.mkdir(directory)
    call_libc("unshare", CLONE_NEWNS)
    run_command("mount --make-rprivate /")
    run_command(f"mount -t tmpfs -o size=192k tmpfs {directory}")
    try:
        check_operations(fabric, directory, is_control)
    finally:
        run_command(f"umount --lazy {directory}")


run_scenario(check_product)
