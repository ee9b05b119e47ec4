#!/usr/bin/env python3
"""H10, H12: a power loss does not repeat a detach whose VM was attached again after a restart of the rack process.

The VM is managed and has no device. The admin socket is on ext4. --control omits the restart.
"""
import time

from harness.disk_faults import RackMachine, mount_disk, remount_disk, shut_down_disk
from harness.fabric import run_scenario
from harness.system import run_command

MAC = "02:00:00:00:00:0a"
VM = {"mac": MAC, "ip": "192.168.0.10", "managed": True, "sequence": "5"}


def check_product(fabric, is_control):
    with mount_disk(fabric.get_path("disk")) as directory:
        fabric.build_configs({1: [1, 2]})
        machine = RackMachine(fabric, directory, directory, [])
        machine.start_fabric()
        fabric.attach_vm(1, **VM)
        fabric.require_vm_state(1, MAC, "durable")
        run_command(f"sync --file-system {directory}")
        fabric.run_vm_command("detach", 1, MAC)
        if not is_control:
            fabric.call_api("rack-1", "restart")
        time.sleep(2)
        fabric.attach_vm(1, **VM)
        fabric.require_vm_state(1, MAC, "durable")
        time.sleep(1.5)
        shut_down_disk(directory)
        fabric.stop_node("rack-1")
        remount_disk(directory)
        machine.start_process()
        time.sleep(4)
        fabric.check_equal("rack of the address", fabric.get_rack(MAC), 1)


run_scenario(check_product)
