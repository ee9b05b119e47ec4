#!/usr/bin/env python3
"""B3, H12: a VM of the configuration's vms that has moved while its rack process was down becomes superseded.

--control attaches the VMs through the API instead of vms.
"""
import time

from harness.fabric import run_scenario
from harness.testbed import VNI

VMS = [{"mac": "02:00:00:00:01:14", "ip": "192.168.0.20", "managed": True}, {"mac": "02:00:00:00:01:15", "ip": "192.168.0.21", "managed": False}]


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    if not is_control:
        fabric.configs["rack-1"]["racks"][0]["vms"] = [{"vni": VNI, **vm} for vm in VMS]
    fabric.start_nodes()
    for vm in VMS:
        if is_control:
            fabric.attach_vm(1, **vm)
        fabric.require_vm_state(1, vm["mac"], "durable")
    time.sleep(1)
    fabric.stop_node("rack-1")
    time.sleep(1)
    for vm in VMS:
        fabric.attach_vm(2, **vm)
        fabric.require_vm_state(2, vm["mac"], "durable")
    time.sleep(1)
    fabric.start_node("rack-1")
    time.sleep(8)
    for vm in VMS:
        racks = [change["rack"] for change in reversed(fabric.call_api("reflector-1", "changes", {"vni": VNI, "mac": vm["mac"]}))]
        fabric.check_true(f"rack 1 does not follow rack 2 for {vm['mac']}", 1 not in racks[racks.index(2):], f"racks in the changes: {racks}")
        fabric.check_equal("states in racks 1 and 2", [fabric.get_vm_state(rack, vm["mac"]) for rack in (1, 2)], ["superseded", "durable"])


run_scenario(check_product)
