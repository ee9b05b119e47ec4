#!/usr/bin/env python3
"""C19: a reflector acknowledges a route alone, also if it has lost its disk and the other one is down. --control keeps the disks."""
from harness.recovery import IP, MAC, run_scenario


def check_scenario(fabric, is_control):
    fabric.start_default_topology()
    fabric.stop_reflectors(keeps_disks=is_control)
    fabric.start_node("reflector-1")
    fabric.wait_for_serving("reflector-1")
    fabric.attach_vm(1, mac=MAC, ip=IP, managed=True)
    fabric.wait_for_acknowledgement(1)
    state = fabric.call_vm(1, "list", MAC)[0]["state"]
    fabric.check_true("state 8 s after the attach", state == "durable", f"expected durable, got {state}")


run_scenario(check_scenario)
