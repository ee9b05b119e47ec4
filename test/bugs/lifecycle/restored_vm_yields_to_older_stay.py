#!/usr/bin/env python3
"""B3, B4, C16: a VM without a device has its address once its old rack has detached it, also if its new rack's process has restarted.

The VMs are attached in rack 2 while the process of rack 1 is paused. --control leaves the restart of rack-2 out.
"""
import signal
import time

from harness.fabric import run_scenario
from harness.testbed import VNI

VMS = [{"mac": "02:00:00:00:01:14", "ip": "192.168.0.20", "managed": True}, {"mac": "02:00:00:00:01:15", "ip": "192.168.0.21", "managed": False}]


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    for number in range(1, 5):
        fabric.configs[f"switch-{number}"]["address_timeout"] = "10s"
    fabric.start_nodes()
    for vm in VMS:
        fabric.attach_vm(1, **vm)
        fabric.require_vm_state(1, vm["mac"], "durable")
    time.sleep(1)
    fabric.processes["rack-1"].send_signal(signal.SIGSTOP)
    time.sleep(1)
    for vm in VMS:
        fabric.attach_vm(2, **vm)
        fabric.require_vm_state(2, vm["mac"], "durable")
    if not is_control:
        fabric.restart_node("rack-2")
    for vm in VMS:
        fabric.require_vm_state(2, vm["mac"], "durable")
    time.sleep(2)
    fabric.processes["rack-1"].send_signal(signal.SIGCONT)
    time.sleep(3)
    for vm in VMS:
        fabric.run_vm_command("detach", 1, vm["mac"], "--migration")
    time.sleep(16)
    for vm in VMS:
        fabric.check_equal(f"state of {vm['mac']} in rack 2", fabric.get_vm_state(2, vm["mac"]), "durable")
        fabric.check_equal(f"rack of {vm['mac']} in VNI {VNI}", fabric.get_rack(vm["mac"]), 2)


run_scenario(check_product)
