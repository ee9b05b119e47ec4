#!/usr/bin/env python3
"""K5: Old disks lose the latest location, whose only copy is on a switch that missed a collection."""
import time

from harness.recovery import ABSENCE_TIMEOUT, REFLECTORS, SECOND_IP, SECOND_MAC, Observer, run_scenario
from harness.system import wait_until


def check_scenario(fabric, is_control):
    fabric.start_default_topology("3s")
    fabric.attach_durably(1, managed=True, sequence="100")
    # A missed deletion keeps switch-3 behind the collection floor for 1.5 s after it reconnects.
    fabric.attach_durably(1, SECOND_MAC, SECOND_IP, managed=True)
    time.sleep(0.2)
    fabric.drop_packets("sessions", ["switch-3"], REFLECTORS)
    time.sleep(3)
    fabric.call_vm(1, "detach", SECOND_MAC)
    time.sleep(9)
    fabric.copy_disk(1)
    fabric.copy_disk(2)
    fabric.migrate_vm(1, 2, sequence="200")
    fabric.stop_nodes("switch-1", "switch-2")
    fabric.restore_packets("sessions")
    # switch-3 does not restart, so it forwards on its table even while it is not serving.
    observer = Observer(fabric, "switch-3", 2, requires_serving=False)
    observer.initial_answers = [1]
    # The disks are replaced only if switch-3 has a copy of the latest location.
    has_copy = wait_until(lambda: observer.check_answer() == 2, ABSENCE_TIMEOUT)
    observer.initial_answers = []
    fabric.stop_reflectors(keeps_disks=is_control or not has_copy)
    fabric.start_without_waiting(*REFLECTORS, "switch-1")

    def have_nodes_recovered():
        observer.check_answer()
        return all(fabric.has_status(name, "serving") for name in [*REFLECTORS, "switch-1"])

    wait_until(have_nodes_recovered, ABSENCE_TIMEOUT, 0.002)
    fabric.drop_packets("links", ["rack-2"], ["switch-2"])
    fabric.start_node("switch-2")
    observer.poll_answers(8)
    observer.check_convergence()


run_scenario(check_scenario)
