#!/usr/bin/env python3
"""H13: a detach withdraws a managed VM that has returned from an activated destination, also if its rack had no link meanwhile.

--control keeps the links of rack 1.
"""
import time

from harness.recovery import IP, MAC, run_scenario
from harness.system import wait_until


def check_scenario(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]}, 2)
    fabric.start_nodes()
    fabric.attach_durably(1, managed=True, sequence="10")
    fabric.attach_vm(2, mac=MAC, ip=IP, managed=True, inactive=True, sequence="11")
    fabric.call_vm(1, "prepare", MAC, to_rack=2)
    time.sleep(1)
    if not is_control:
        fabric.drop_packets("links", ["rack-1"], ["switch-1", "switch-2"])
    fabric.call_vm(2, "activate", MAC)
    fabric.wait_until_durable(2, MAC)
    fabric.call_vm(2, "detach", MAC, migration=True)
    fabric.call_vm(1, "activate", MAC)
    time.sleep(0.5)
    fabric.call_vm(1, "detach", MAC)
    fabric.end_faults()
    is_withdrawn = wait_until(lambda: fabric.get_rack(MAC) is None, 15)
    fabric.check_true(f"reflector-1 withdraws {MAC}", is_withdrawn, f"expected no rack, got {fabric.get_rack(MAC)}")


run_scenario(check_scenario)
