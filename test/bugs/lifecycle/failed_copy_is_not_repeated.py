#!/usr/bin/env python3
"""B3, H13: VMs of the configuration's vms that have left while the disk of data_dir was full stay away after a later reboot.

One VM is deleted and one migrates. The disk then has free space for 5 s before an orderly shutdown. --control does not fill it.
"""
import os
import time

from harness.disk_faults import RackMachine, fill_disk, mount_disk, sample_racks
from harness.fabric import run_scenario
from harness.system import require_condition
from harness.testbed import VNI

VMS = [{"vni": VNI, "mac": f"02:00:00:00:00:{number:02x}", "ip": f"192.168.0.{number}", "managed": True} for number in (10, 11, 12)]


def check_product(fabric, is_control):
    deleted_mac, migrated_mac = VMS[0]["mac"], VMS[1]["mac"]
    with mount_disk(fabric.get_path("etc")) as directory:
        fabric.build_configs({1: [1, 2], 2: [3, 4]})
        machine = RackMachine(fabric, directory, fabric.get_path("run"), VMS)
        machine.start_fabric()
        for vm in VMS:
            fabric.require_vm_state(1, vm["mac"], "durable")
        padding_path = None if is_control else fill_disk(directory)
        fabric.run_vm_command("detach", 1, deleted_mac)
        fabric.run_vm_command("migrate", 1, migrated_mac, to_rack=2)
        fabric.require_vm_state(2, migrated_mac, "durable")
        require_condition(lambda: fabric.get_rack(deleted_mac) is None, f"{deleted_mac} is withdrawn")
        time.sleep(3)
        if padding_path:
            os.remove(padding_path)
        time.sleep(5)
        machine.stop_machine()
        machine.start_process()
        fabric.check_equal("racks of the moved VM within 5 s of the reboot", sample_racks(fabric, migrated_mac, 5), {2})
        fabric.check_equal("rack of the deleted VM", fabric.get_rack(deleted_mac), None)
        fabric.check_equal("states of the migrated VM in racks 1 and 2", [fabric.get_vm_state(rack, migrated_mac) for rack in (1, 2)], [None, "durable"])


run_scenario(check_product)
