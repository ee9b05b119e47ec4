#!/usr/bin/env python3
"""H10, H12: a power loss of a rack's machine does not repeat a detach whose VM has been attached again and is durable.

The VM is managed, has no device, and has the same sequence in both attaches. The admin socket is on ext4. The power fails
1.5 s after the second attach. --control omits the detach, so the second attach is a repetition.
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
        if not is_control:
            fabric.run_vm_command("detach", 1, MAC)
        time.sleep(0.2)
        fabric.attach_vm(1, **VM)
        fabric.require_vm_state(1, MAC, "durable")
        time.sleep(1.5)
        shut_down_disk(directory)
        fabric.stop_node("rack-1")
        remount_disk(directory)
        machine.start_process()
        time.sleep(4)
        fabric.check_equal("rack of the address", fabric.get_rack(MAC), 1)
        fabric.check_equal("state of the VM", fabric.get_vm_state(1, MAC), "durable")


run_scenario(check_product)
