#!/usr/bin/env python3
"""H12: a VM of vms that has migrated and was then deleted returns once its entry is removed from vms and added again.

--control deletes the VM store instead.
"""
import shutil
import signal
import time

from harness.fabric import run_scenario
from harness.testbed import VNI

VMS = [{"mac": "02:00:00:00:01:14", "ip": "192.168.0.20", "managed": True}, {"mac": "02:00:00:00:01:15", "ip": "192.168.0.21", "managed": False}]


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.configs["rack-1"]["data_dir"] = "rack-1.data"
    fabric.configs["rack-1"]["racks"][0]["vms"] = [{"vni": VNI, **vm} for vm in VMS]
    fabric.start_nodes()
    for vm in VMS:
        fabric.require_vm_state(1, vm["mac"], "durable")
        fabric.run_vm_command("migrate", 1, vm["mac"], to_rack=2)
        fabric.require_vm_state(2, vm["mac"], "durable")
        fabric.run_vm_command("detach", 2, vm["mac"])
    time.sleep(2)
    fabric.stop_node("rack-1", signal.SIGTERM)
    if is_control:
        shutil.rmtree(fabric.get_path("rack-1.data"))
    else:
        rack = fabric.configs["rack-1"]["racks"][0]
        entries = rack.pop("vms")
        fabric.start_node("rack-1")
        fabric.wait_until_settled("rack-1")
        fabric.stop_node("rack-1", signal.SIGTERM)
        rack["vms"] = entries
    fabric.start_node("rack-1")
    time.sleep(8)
    for vm in VMS:
        fabric.check_equal(f"state of {vm['mac']} in rack 1", fabric.get_vm_state(1, vm["mac"]), "durable")
        fabric.check_equal(f"rack of {vm['mac']} in VNI {VNI}", fabric.get_rack(vm["mac"]), 1)


run_scenario(check_product)
