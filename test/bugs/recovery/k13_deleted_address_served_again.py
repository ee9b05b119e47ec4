#!/usr/bin/env python3
"""K13: Empty reflectors reach only a switch that missed a collection, and a restarted switch."""
from harness.recovery import REFLECTORS, Observer, run_scenario


def check_scenario(fabric, is_control):
    fabric.miss_collection()
    fabric.stop_reflectors(keeps_disks=is_control)
    fabric.stop_node("switch-2")
    fabric.drop_packets("others", ["switch-1", "switch-4"], REFLECTORS)
    fabric.restore_packets("sessions")
    fabric.start_without_waiting(*REFLECTORS, "switch-2")
    observer = Observer(fabric, "switch-2", None)
    observer.poll_recovery(3)
    observer.check_convergence()


run_scenario(check_scenario)
