#!/usr/bin/env python3
"""C21: a switch's copy with a higher number does not bring back an address that has timed out, also after a reflector's removal.

Only switch-3, which is cut off, keeps the VM's last number through a restart of the reflectors from old disks. Rack 1 has
failed, and the lower number times out. reflector-2 then leaves the mesh, and switch-3 returns. --control keeps reflector-2 running.
"""
import time

from harness.recovery import Observer, run_scenario
from harness.system import require_condition
from harness.timeouts import time_out_lower_number


def check_scenario(fabric, is_control):
    time_out_lower_number(fabric)
    if not is_control:
        fabric.stop_node("reflector-2")
        fabric.configs["reflector-1"]["mesh"] = []
        require_condition(lambda: fabric.try_apply_config("reflector-1"), "reflector-1 accepts an empty mesh", 2)
    time.sleep(4)

    observer = Observer(fabric, "reflector-1", None)
    fabric.restore_packets("sessions")
    observer.poll_answers(15)
    fabric.check_true("wrong answers of reflector-1", observer.wrong_count == 0, f"expected 0, got {observer.wrong_count}")


run_scenario(check_scenario)
