#!/usr/bin/env python3
"""C30, C31: after a finished recovery from empty disks, a dead reflector does not block a restart with an intact disk.

switch-3 is dead throughout. --control keeps it running.
"""
import time

from harness.blocked_recoveries import check_serving, start_fabric
from harness.recovery import run_scenario
from harness.system import require_condition


def check_scenario(fabric, is_control):
    reflectors = ["reflector-1", "reflector-2", "reflector-3"]
    start_fabric(fabric, [])
    fabric.stop_nodes(*reflectors, *([] if is_control else ["switch-3"]))
    for number in 1, 2, 3:
        fabric.replace_disk(number)
    fabric.start_without_waiting(*reflectors)
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in reflectors), "the reflectors serve", 15)
    time.sleep(3)
    fabric.stop_nodes("reflector-3", "reflector-1")
    fabric.start_node("reflector-1")
    check_serving(fabric, "reflector-1")


run_scenario(check_scenario)
