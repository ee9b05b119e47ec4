#!/usr/bin/env python3
"""H13, C21: a switch that has missed a collection drops the deleted address, also if the reflectors have lost their disks and a switch is dead.

--control keeps the disks.
"""
from harness.recovery import MAC, REFLECTORS, run_scenario
from harness.system import require_condition, wait_until


def check_scenario(fabric, is_control):
    fabric.miss_collection()
    # rack-1 would repeat the deletion.
    fabric.stop_nodes("rack-1", "switch-4")
    fabric.stop_reflectors(keeps_disks=is_control)
    fabric.start_without_waiting(*REFLECTORS)
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in REFLECTORS), "the reflectors serve", 15)
    fabric.restore_packets("sessions")
    wait_until(lambda: fabric.get_rack(MAC, "switch-3") is None, 15, 0.1)
    require_condition(lambda: fabric.has_status("switch-3", "serving"), "switch-3 serves")
    rack = fabric.get_rack(MAC, "switch-3")
    fabric.check_true("rack on switch-3, 15 s after the heal", rack is None, f"expected None, got {rack}")


run_scenario(check_scenario)
