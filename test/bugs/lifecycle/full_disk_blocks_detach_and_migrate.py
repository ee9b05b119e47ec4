#!/usr/bin/env python3
"""H6, H13: VMs can leave a rack process whose disk is full, and stay away after its restart. --control leaves the disk empty."""
import contextlib
import os
import signal

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import CLONE_NEWNS, call_libc, run_command, wait_until


def check_operations(fabric, directory, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.configs["rack-1"]["data_dir"] = "rack-1.data"
    fabric.start_nodes()
    deleted, moved, prepared = (Guest(fabric, number).attach_and_wait(1, managed=True) for number in (20, 21, 22))
    destination = Guest(fabric, 22)
    for action, guest, arguments, to_rack in (
            ("prepare", prepared, ["--to-netns", destination.get_namespace_path()], 2), ("migrate", moved, [], 2), ("detach", deleted, [], None)):
        with contextlib.suppress(OSError), open(os.path.join(directory, "filler"), "ab", buffering=0) as filler:
            while not is_control:
                filler.write(bytes(4096))
        result = fabric.run_vm_command(action, 1, guest.mac, *arguments, to_rack=to_rack, must_succeed=False)
        fabric.check_true(f"vm {action}", result.returncode == 0, result.stderr.strip())
    wait_until(lambda: fabric.get_rack(deleted.mac) is None and fabric.get_rack(moved.mac) == 2, 2)
    fabric.restart_node("rack-1", signal.SIGKILL)
    fabric.check_equal("racks of the deleted and the moved VM", [fabric.get_rack(deleted.mac), fabric.get_rack(moved.mac)], [None, 2])
    fabric.check_equal("VMs of rack 1", [vm["mac"] for vm in fabric.list_vms(1)], [prepared.mac])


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
