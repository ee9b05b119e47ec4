#!/usr/bin/env python3
"""K12: switch-3 missed a collection, reflector-1 has an empty disk, and reflector-2 is absent."""
from harness.recovery import ABSENCE_TIMEOUT, Observer, run_scenario
from harness.system import wait_until


def check_scenario(fabric, is_control):
    fabric.miss_collection()
    fabric.stop_node("rack-1")  # It would repeat the deletion.
    fabric.stop_reflectors(keeps_disks=is_control)
    fabric.restore_packets("sessions")
    fabric.start_node("reflector-1")
    observer = Observer(fabric, "switch-3", None)
    # The last known state is correct until 10 s after a reflector serves.
    observer.initial_answers = [1]

    def is_reflector_serving():
        observer.check_answer()
        return fabric.has_status("reflector-1", "serving")

    if wait_until(is_reflector_serving, ABSENCE_TIMEOUT):
        observer.poll_answers(10)
        if is_reflector_serving():
            observer.initial_answers = []
            observer.poll_answers(2)
    observer.check_convergence()


run_scenario(check_scenario)
