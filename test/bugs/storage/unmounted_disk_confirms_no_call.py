#!/usr/bin/env python3
"""H20, H21: a rack process confirms no call below the mount point of its disk, and does not start empty before that disk is mounted.

The process stops while its file system is unmounted, and starts before and after the next mount. --control leaves it mounted.
"""
import signal

from harness.disk_faults import mount_disk
from harness.fabric import format_ip, format_mac, run_scenario
from harness.system import run_command, wait_until


def check_product(fabric, is_control):
    disk = fabric.cleanups.enter_context(mount_disk(fabric.get_path("disk")))
    fabric.build_configs({1: [1]})
    fabric.configs["rack-1"]["data_dir"] = disk + "/rack"
    fabric.start_nodes()
    macs = [fabric.attach_durable_vm(1, 1, managed=True)]
    if not is_control:
        run_command(f"umount --lazy {disk}")
    if fabric.run_vm_command("attach", 1, format_mac(2), "--ip", format_ip(2), must_succeed=False).returncode == 0:
        macs.append(format_mac(2))
    fabric.stop_node("rack-1", signal.SIGTERM)
    if not is_control:
        fabric.start_node("rack-1")
        has_exited = wait_until(lambda: fabric.processes["rack-1"].poll() is not None, 10)
        fabric.check_true("rack-1 refuses to start without its disk", has_exited, fabric.read_log("rack-1").splitlines()[-1])
        fabric.stop_node("rack-1")
        run_command(f"mount -o loop {disk}.img {disk}")
    fabric.start_node("rack-1")
    fabric.wait_until_settled("rack-1")
    fabric.check_equal("VMs after the mount", sorted(vm["mac"] for vm in fabric.list_vms(1)), macs)


run_scenario(check_product)
