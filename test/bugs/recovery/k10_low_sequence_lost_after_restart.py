#!/usr/bin/env python3
"""K10: An acknowledged route with a sequence below the collection floor is lost after a restart with intact disks."""
import time

from harness.recovery import REFLECTORS, Observer, run_scenario


def check_scenario(fabric, is_control):
    fabric.start_default_topology("1s", importing_racks=())
    time.sleep(6)
    # Only switch-4 knows the collection floor afterwards.
    fabric.drop_packets("sessions", ["switch-4"], REFLECTORS)
    switches = ["switch-1", "switch-2", "switch-3"]
    fabric.stop_nodes(*switches)
    fabric.stop_reflectors(keeps_disks=False)
    fabric.start_without_waiting(*REFLECTORS, *switches)
    fabric.wait_for_serving(*REFLECTORS, *switches)
    is_attached = fabric.try_attach_vm(1, sequence="0" if is_control else "100")
    observer = Observer(fabric, "reflector-1", 1)
    if is_attached and fabric.wait_for_acknowledgement(1):
        fabric.stop_node("switch-1")
        fabric.stop_reflectors(keeps_disks=True)
        fabric.start_without_waiting(*REFLECTORS)
        observer.poll_recovery(0.5)
        fabric.restore_packets("sessions")
        observer.poll_answers(8)
    else:
        observer.initial_answers = [None]
    observer.check_convergence(None if is_attached else lambda: fabric.try_attach_vm(1))


run_scenario(check_scenario)
