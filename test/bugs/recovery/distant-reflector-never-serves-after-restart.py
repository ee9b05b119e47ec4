#!/usr/bin/env python3
"""C30, C32: a reflector in another site, 320 ms of round trip from its switches, serves again after a restart.

reflector-2, in the site of the switches, has failed. --control omits the restart of reflector-1.
"""
import time

from harness.delay import delay_between_sites
from harness.recovery import run_scenario
from harness.system import wait_until

MAC = "02:00:00:00:02:01"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]}, reflector_count=2, switch_settings={"import": "all"})
    fabric.configs["reflector-1"]["site"] = 1
    fabric.start_nodes()
    # The module delay numbers the nodes from 0.
    delay_between_sites([["reflector-0"], ["reflector-1", "switch-0", "switch-1"]], 0.32)
    time.sleep(2)
    fabric.stop_node("reflector-2")
    time.sleep(4)
    if not is_control:
        fabric.stop_node("reflector-1")
        fabric.start_node("reflector-1")
    is_serving = wait_until(lambda: fabric.has_status("reflector-1", "serving"), 20)
    close_count = fabric.read_log("switch-1").count("the stream has been behind")
    fabric.check_true("reflector-1 serves within 20 s", is_serving, f"switch-1 has closed {close_count} sessions as lagging")
    fabric.attach_vm(1, mac=MAC, ip="192.168.0.201", managed=True)
    fabric.check_equal("rack of a new VM on switch-2 after 5 s", wait_until(lambda: fabric.get_rack(MAC, "switch-2")), 1)


run_scenario(check_product)
