#!/usr/bin/env python3
"""H10: 'vm wait' succeeds for a durable VM after a successful 'vm activate' on a read-only disk.

The VM is managed and active, and has no device. --control omits the activation.
"""
import os

from harness.fabric import run_scenario
from harness.system import CLONE_NEWNS, call_libc, run_command

MAC, IP = "02:00:00:00:02:01", "192.168.0.201"


def check_product(fabric, is_control):
    directory = fabric.get_path("rack-1.data")
    os.mkdir(directory)
    call_libc("unshare", CLONE_NEWNS)
    run_command("mount --make-rprivate /")
    run_command(f"mount -t tmpfs -o size=1m tmpfs {directory}")
    try:
        fabric.build_configs({1: [1, 2]})
        fabric.configs["rack-1"]["data_dir"] = "rack-1.data"
        fabric.start_nodes()
        fabric.attach_vm(1, mac=MAC, ip=IP, managed=True)
        fabric.run_vm_command("wait", 1, MAC)
        run_command(f"mount -o remount,ro {directory}")
        if not is_control:
            print("vm activate: exit status", fabric.run_vm_command("activate", 1, MAC, must_succeed=False).returncode)
        result = fabric.run_vm_command("wait", 1, MAC, must_succeed=False)
        fabric.check_true("vm wait", result.returncode == 0, f"expected exit status 0, got {result.returncode}: {result.stderr.strip()}")
        fabric.check_equal("state of the VM", fabric.get_vm_state(1, MAC), "durable")
    finally:
        run_command(f"umount --lazy {directory}")


run_scenario(check_product)
