#!/usr/bin/env python3
"""H20, H21: a rack process does not start while the file system of its VM store is unmounted, and never overwrites the only good copy.

The store is copied to a disk of its own, which is mounted at data_dir and hides the original files. Later the process starts before that
mount. It uses the hidden files: a deleted VM is live again, and a durable one is missing. After the mount it overwrites the current store.

Cause: checkLocations (internal/agent/locationfile.go) calls CheckMounted only if data_dir has no store. mirror.secureOneFile
(internal/agent/vmstore/mirror.go) then overwrites a later generation with the same ID. --control deletes the original files.
"""
import os
import shutil
import signal
import time

from harness.disk_faults import mount_disk
from harness.fabric import run_scenario
from harness.system import run_command, wait_until


def check_product(fabric, is_control):
    directory, saved_directory = fabric.get_path("rack-data"), fabric.get_path("rack-data-saved")
    fabric.build_configs({1: [1]})
    fabric.configs["rack-1"]["data_dir"] = directory
    fabric.update_configs("reflector", tombstone_retention="2s")
    fabric.start_nodes()
    deleted_mac = fabric.attach_durable_vm(1, 1, managed=True)
    fabric.stop_node("rack-1", signal.SIGTERM)

    os.rename(directory, saved_directory)
    fabric.cleanups.enter_context(mount_disk(directory))
    shutil.copytree(saved_directory, directory, dirs_exist_ok=True)
    run_command(f"umount {directory}")
    if not is_control:
        shutil.copytree(saved_directory, directory, dirs_exist_ok=True)
    mount_command = f"mount -o loop {directory}.img {directory}"
    run_command(mount_command)
    fabric.start_node("rack-1")
    fabric.wait_until_settled("rack-1")
    fabric.detach_vm(1, deleted_mac)
    durable_mac = fabric.attach_durable_vm(1, 2, managed=True)
    wait_until(lambda: not fabric.get_address(deleted_mac), 15)
    fabric.stop_node("rack-1", signal.SIGTERM)

    run_command(f"umount {directory}")
    fabric.start_node("rack-1")
    wait_until(lambda: fabric.processes["rack-1"].poll() is not None, 3)
    fabric.check_true("the start without the mount fails", fabric.processes["rack-1"].poll() is not None, fabric.read_log("rack-1").splitlines()[-1])
    run_command(mount_command)
    time.sleep(3)
    fabric.restart_node("rack-1")
    fabric.check_equal("VMs after the mount and a restart", [vm["mac"] for vm in fabric.list_vms(1)], [durable_mac])
    fabric.check_equal("rack of the deleted VM", fabric.get_rack(deleted_mac), None)


run_scenario(check_product)
