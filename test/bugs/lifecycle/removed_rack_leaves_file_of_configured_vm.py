#!/usr/bin/env python3
"""B4, H12: a VM of vms is durable after a restart, also if a reload has removed its rack and another has added it again.

The VM has had a canceled migration before, which gives it a file. --control leaves that out.
"""
import time

from harness.fabric import run_scenario
from harness.testbed import VNI

MAC = "02:00:00:00:01:14"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [1, 2], 3: [1, 2]})
    racks = fabric.configs["rack-1"]["racks"]
    racks += fabric.configs.pop("rack-3")["racks"]
    racks[0]["vms"] = [{"vni": VNI, "mac": MAC, "ip": "192.168.0.20", "managed": True}]
    for number in (1, 2):
        fabric.configs[f"switch-{number}"]["address_timeout"] = "10s"
        fabric.configs[f"switch-{number}"]["links"][2]["address"] = fabric.configs["rack-1"]["listen"]
    fabric.start_nodes()
    fabric.require_vm_state(1, MAC, "durable")
    if not is_control:
        fabric.run_vm_command("prepare", 1, MAC, to_rack=2)
        fabric.run_vm_command("detach", 2, MAC)
        fabric.run_vm_command("activate", 1, MAC)
        fabric.require_vm_state(1, MAC, "durable")
    for configured_racks in (racks[1:], racks):
        fabric.configs["rack-1"]["racks"] = configured_racks
        fabric.apply_config("rack-1")
        time.sleep(1)
    fabric.require_vm_state(1, MAC, "durable")
    fabric.restart_node("rack-1")
    time.sleep(18)
    fabric.check_equal(f"state of {MAC} in rack 1", fabric.get_vm_state(1, MAC), "durable")
    fabric.check_equal(f"rack of {MAC} in VNI {VNI}", fabric.get_rack(MAC), 1)


run_scenario(check_product)
