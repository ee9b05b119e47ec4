#!/usr/bin/env python3
"""H12: the prepared migration of a VM of the configuration's vms survives a restart of the source's process.

--control attaches the VM through the API instead of vms.
"""
from harness.fabric import run_scenario
from harness.testbed import VNI

MAC = "02:00:00:00:01:14"
SETTINGS = {"vni": VNI, "mac": MAC, "ip": "192.168.0.20", "managed": True}


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    if not is_control:
        fabric.configs["rack-1"]["racks"][0]["vms"] = [SETTINGS]
    fabric.start_nodes()
    if is_control:
        fabric.attach_vm(1, **SETTINGS)
    fabric.require_vm_state(1, MAC, "durable")
    fabric.run_vm_command("prepare", 1, MAC, to_rack=2)
    fabric.restart_node("rack-1")
    result = fabric.run_vm_command("pause", 1, MAC, must_succeed=False)
    fabric.check_true("vm pause succeeds", result.returncode == 0, f"exit status {result.returncode}: {result.stderr.strip()}")


run_scenario(check_product)
