#!/usr/bin/env python3
"""B3, C21: a deleted address does not return after every reflector has restarted from a disk that precedes the deletion.

The tombstone is collected, and the switches that know of that are cut off. --control keeps the current disks.
"""
import time

from harness.recovery import MAC, REFLECTORS, Observer, run_scenario
from harness.system import require_condition


def check_scenario(fabric, is_control):
    fabric.start_default_topology("1s", importing_racks=(2,))
    fabric.attach_durably(1, managed=True)
    time.sleep(2)
    for number in 1, 2:
        fabric.copy_disk(number)
    fabric.call_vm(1, "detach", MAC)
    require_condition(lambda: all(fabric.get_address(MAC, name) is None for name in [*REFLECTORS, "switch-2"]), f"collection of the tombstone of {MAC}", 20)
    fabric.stop_reflectors(keeps_disks=is_control)
    fabric.stop_node("switch-2")
    fabric.drop_packets("others", ["switch-1", "switch-3", "switch-4"], REFLECTORS)
    fabric.start_without_waiting(*REFLECTORS, "switch-2")
    observer = Observer(fabric, "switch-2", None)
    observer.poll_recovery(2)
    observer.check_convergence()


run_scenario(check_scenario)
