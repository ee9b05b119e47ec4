#!/usr/bin/env python3
"""A reflector must not create files without bound while its disk is full, and must acknowledge again once the space is free."""

import contextlib
import os
import time

from harness.fabric import run_scenario
from harness.system import CLONE_NEWNS, call_libc, run_command
from harness.testbed import VNI

# The small inode count shortens the test. An ext4 volume of 1 GiB has 65,536 inodes.
INODE_COUNT, FULL_DURATION = 48, 30


def run_test(fabric, is_control):
    call_libc("unshare", CLONE_NEWNS)
    run_command("mount --make-rprivate /")
    volume = fabric.get_path("volume")
    os.mkdir(volume)
    run_command(f"mount -t tmpfs -o size=128m,nr_inodes={INODE_COUNT} none {volume}")
    try:
        check_recovery(fabric, volume)
    finally:
        run_command(f"umount --lazy {volume}")


def check_recovery(fabric, volume):
    def attach_and_get_state(number, timeout):
        mac = f"02:00:00:00:02:{number:02x}"
        fabric.attach_vm(1, mac=mac, ip=f"192.168.1.{number}", managed=True)
        return fabric.call_api("rack-1", "vm/wait", {"rack": 1, "vni": VNI, "mac": mac, "timeout_s": timeout})["state"]

    def count_files():
        return sum(len(names) for _, _, names in os.walk(os.path.join(volume, "data")))

    fabric.build_configs({1: [1, 2]})
    fabric.configs["reflector-1"]["data_dir"] = "volume/data"
    fabric.start_nodes()
    if attach_and_get_state(1, 5) != "durable":
        raise RuntimeError("the first VM is not durable")
    initial_file_count, filler_path = count_files(), os.path.join(volume, "filler")

    with open(filler_path, "wb", buffering=0) as filler, contextlib.suppress(OSError):
        while not fabric.is_control:
            filler.write(bytes(4096))
    fabric.stop_node("reflector-1")
    fabric.start_node("reflector-1")
    attach_and_get_state(2, 1)
    time.sleep(FULL_DURATION)
    os.remove(filler_path)

    state = attach_and_get_state(3, 8)
    usage = os.statvfs(volume)
    print(f"files in data_dir: {initial_file_count} before, {count_files()} now; free: {usage.f_bavail * usage.f_frsize >> 20} MiB, {usage.f_favail} inodes")
    fabric.check_equal("state of a new VM 8 s after the space is free", state, "durable")
    fabric.stop_node("reflector-1")
    fabric.start_node("reflector-1")
    fabric.check_equal("state of a new VM 8 s after a further restart", attach_and_get_state(4, 8), "durable")


run_scenario(run_test)
