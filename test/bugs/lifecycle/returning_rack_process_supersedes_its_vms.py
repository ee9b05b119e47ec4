#!/usr/bin/env python3
"""B4, H12: a rack that returns from a spare process to its own keeps the VMs of its vms.

The spare has the same configuration but for admin. --control leaves the spare out, so the rack only restarts.
"""
import signal
import time

from harness.fabric import run_scenario
from harness.testbed import VNI

MAC = "02:00:00:00:01:14"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]})
    for number in (1, 2):
        fabric.configs[f"switch-{number}"]["address_timeout"] = "10s"
    fabric.configs["rack-1"]["racks"][0]["vms"] = [{"vni": VNI, "mac": MAC, "ip": "192.168.0.20", "managed": True}]
    fabric.start_nodes()
    fabric.require_vm_state(1, MAC, "durable")
    fabric.stop_node("rack-1", signal.SIGTERM)
    if not is_control:
        fabric.configs["rack-spare"] = fabric.configs["rack-1"]
        fabric.start_node("rack-spare")
        fabric.wait_until_settled("rack-spare")
        state = fabric.call_api("rack-spare", "vm/wait", {"rack": 1, "vni": VNI, "mac": MAC})["state"]
        if state != "durable":
            raise RuntimeError(f"the state in rack-spare is {state}, expected durable")
        fabric.stop_node("rack-spare", signal.SIGTERM)
    fabric.start_node("rack-1")
    time.sleep(18)
    fabric.check_equal(f"state of {MAC} in rack 1", fabric.get_vm_state(1, MAC), "durable")
    fabric.check_equal(f"rack of {MAC} in VNI {VNI}", fabric.get_rack(MAC), 1)


run_scenario(check_product)
