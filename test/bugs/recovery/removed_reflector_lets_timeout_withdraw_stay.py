#!/usr/bin/env python3
"""C16, C18: the timeout of an earlier stay does not withdraw a later one, also if the reflector that acknowledged it is removed.

The steps are those of old_timeout_withdraws_returned_vm.py until the VM is durable. reflector-1 then fails, and is removed
from the mesh of reflector-2 before the switches reach that. switch-1 stays cut off. --control leaves reflector-1 in the mesh.
"""
import time

from harness.only_copies import stop_reflector_of_later_stay
from harness.recovery import MAC, Observer, run_scenario
from harness.system import require_condition


def check_scenario(fabric, is_control):
    stop_reflector_of_later_stay(fabric)
    if not is_control:
        fabric.configs["reflector-2"]["mesh"] = []
        require_condition(lambda: fabric.try_apply_config("reflector-2"), "reflector-2 accepts an empty mesh", 2)
    fabric.restore_packets("isolation")
    time.sleep(1)
    observer = Observer(fabric, "switch-3", 1)
    fabric.restore_packets("sessions")
    observer.poll_answers(12)
    print("record of reflector-2:", fabric.get_address(MAC, "reflector-2"))
    fabric.check_true("wrong answers of switch-3", observer.wrong_count == 0, f"expected 0, got {observer.wrong_count}")


run_scenario(check_scenario)
