#!/usr/bin/env python3
"""B3, H12: a VM that the configuration moves back to its first rack runs there after a reboot with a full disk.

Only the disk of data_dir is full. The VM moves from the vms of rack 1 to those of rack 2, and back. --control does not fill the disk.
"""
import json
import signal
import time

from harness.disk_faults import RackMachine, fill_disk, mount_disk
from harness.fabric import run_scenario
from harness.testbed import VNI

VMS = [{"vni": VNI, "mac": f"02:00:00:00:00:{number:02x}", "ip": f"192.168.0.{number}", "managed": True} for number in (10, 11)]


def overwrite_vms(config_path, vms):
    """Edit the file within its allocated block, which a full disk permits."""
    with open(config_path, "r+") as file:
        config = json.load(file)
        config["racks"][0]["vms"] = vms
        file.seek(0)
        json.dump(config, file)
        file.truncate()


def check_product(fabric, is_control):
    mac = VMS[0]["mac"]
    with mount_disk(fabric.get_path("etc")) as directory:
        fabric.build_configs({1: [1, 2], 2: [3, 4]})
        machine = RackMachine(fabric, directory, fabric.get_path("run"), VMS)
        machine.start_fabric()
        fabric.require_vm_state(1, mac, "durable")
        if not is_control:
            fill_disk(directory)
        overwrite_vms(machine.config_path, VMS[1:])
        fabric.stop_node("rack-1", signal.SIGTERM)
        machine.start_process()
        fabric.configs["rack-2"]["racks"][0]["vms"] = VMS[:1]
        fabric.restart_node("rack-2")
        fabric.require_vm_state(2, mac, "durable")
        fabric.configs["rack-2"]["racks"][0]["vms"] = []
        fabric.restart_node("rack-2")
        overwrite_vms(machine.config_path, VMS)
        machine.stop_machine()
        machine.start_process()
        time.sleep(8)
        fabric.check_equal("states in racks 1 and 2", [fabric.get_vm_state(rack, mac) for rack in (1, 2)], ["durable", None])
        fabric.check_equal("rack of the address", fabric.get_rack(mac), 1)


run_scenario(check_product)
