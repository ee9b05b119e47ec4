#!/usr/bin/env python3
"""B3, H12: after a reboot with a full disk, a VM of the configuration's vms that was started elsewhere does not take its address back.

The disk of the configuration file fills after the VM store was written. No VM of rack 1 changes after that. --control does not fill it.
"""
from harness.disk_faults import RackMachine, fill_disk, mount_disk, sample_racks
from harness.fabric import run_scenario
from harness.testbed import VNI

VMS = [{"vni": VNI, "mac": f"02:00:00:00:00:{number:02x}", "ip": f"192.168.0.{number}", "managed": True} for number in range(10, 30)]


def check_product(fabric, is_control):
    mac = VMS[0]["mac"]
    with mount_disk(fabric.get_path("etc")) as directory:
        fabric.build_configs({1: [1, 2], 2: [3, 4]})
        machine = RackMachine(fabric, directory, fabric.get_path("run"), VMS)
        machine.start_fabric()
        fabric.require_vm_state(1, mac, "durable")
        if not is_control:
            fill_disk(directory)
        machine.stop_machine()
        fabric.attach_vm(2, **VMS[0])
        fabric.require_vm_state(2, mac, "durable")
        machine.start_process()
        fabric.check_equal("racks of the moved VM within 5 s of the reboot", sample_racks(fabric, mac, 5), {2})
        fabric.check_equal("states in racks 1 and 2", [fabric.get_vm_state(rack, mac) for rack in (1, 2)], ["superseded", "durable"])


run_scenario(check_product)
