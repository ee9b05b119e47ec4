#!/usr/bin/env python3
"""K30: a route is acknowledged while the only other reflector has a full disk. --control stops that reflector."""
import contextlib
import os
import time

from harness.recovery import IP, MAC, build_static_vms, run_scenario
from harness.system import call_libc, require_condition, run_command

CLONE_NEWNS = 0x00020000


def fill_disk(fabric, directory):
    with contextlib.suppress(OSError), open(os.path.join(directory, "padding"), "wb", buffering=0) as file:
        while True:
            file.write(bytes(1 << 16))
    # Commits succeed until the allocated blocks of the write-ahead log are full.
    for vm in build_static_vms(1000, lambda _: True):
        if "no space left" in fabric.read_log("reflector-2"):
            break
        fabric.attach_vm(2, **vm)
    require_condition(lambda: "no space left" in fabric.read_log("reflector-2"), "a commit of reflector-2 fails")


def check_scenario(fabric, is_control):
    directory = fabric.get_path("data-2")
    os.mkdir(directory)
    call_libc("unshare", CLONE_NEWNS)
    run_command("mount --make-rprivate /")
    run_command(f"mount -t tmpfs -o size=1m tmpfs {directory}")
    try:
        fabric.start_default_topology()
        fill_disk(fabric, directory)
        if is_control:
            fabric.stop_node("reflector-2")
        time.sleep(1)
        fabric.attach_vm(1, mac=MAC, ip=IP, managed=True)
        fabric.wait_for_acknowledgement(1)
        state = fabric.call_vm(1, "list", MAC)[0]["state"]
        fabric.check_true("state 8 s after the attach", state == "durable", f"expected durable, got {state}")
    finally:
        run_command(f"umount --lazy {directory}")


run_scenario(check_scenario)
