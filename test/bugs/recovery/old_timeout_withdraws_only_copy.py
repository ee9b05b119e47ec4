#!/usr/bin/env python3
"""C16, C18: the timeout of an earlier stay does not withdraw a later one, also if the reflector that acknowledged it loses its disk.

The steps are those of old_timeout_withdraws_returned_vm.py until the VM is durable. reflector-1 then restarts with an empty disk,
and reaches reflector-2 before the switches do. switch-1 stays cut off. --control keeps the disk.
"""
import time

from harness.only_copies import stop_reflector_of_later_stay
from harness.recovery import Observer, run_scenario


def check_scenario(fabric, is_control):
    stop_reflector_of_later_stay(fabric)
    if not is_control:
        fabric.replace_disk(1)
    fabric.restore_packets("isolation")
    fabric.start_node("reflector-1")
    time.sleep(1)
    observer = Observer(fabric, "switch-3", 1)
    fabric.restore_packets("sessions")
    observer.poll_answers(3)
    observer.check_convergence()


run_scenario(check_scenario)
