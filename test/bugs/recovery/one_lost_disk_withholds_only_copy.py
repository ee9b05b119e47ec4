#!/usr/bin/env python3
"""C18: the reflectors get the only copy of an acknowledged address within 10 s of the return of the switch that has it.

The steps are those of one_lost_disk_sweeps_only_copy.py. --control keeps the disk of reflector-1.
"""
import time

from harness.recovery import MAC, REFLECTORS, run_scenario
from harness.system import require_condition, wait_until

# Seconds. It exceeds the outage of reflector-2, so that its table stays continuous.
TOMBSTONE_RETENTION = 12


def check_scenario(fabric, is_control):
    fabric.start_default_topology(f"{TOMBSTONE_RETENTION}s")
    time.sleep(1)
    fabric.stop_node("reflector-2")
    fabric.attach_durably(1, managed=True)
    fabric.require_rack("switch-3", 1)

    fabric.drop_packets("sessions", ["switch-3"], REFLECTORS)
    fabric.stop_nodes("switch-1", "reflector-1")
    if not is_control:
        fabric.replace_disk(1)
    fabric.start_without_waiting(*REFLECTORS)
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in REFLECTORS), "the reflectors serve", 15)
    time.sleep(1.75 * TOMBSTONE_RETENTION)
    fabric.restore_packets("sessions")

    def list_racks():
        return [fabric.get_rack(MAC, name) for name in REFLECTORS]

    wait_until(lambda: list_racks() == [1, 1], 10, 0.1)
    fabric.require_rack("switch-3", 1)
    fabric.check_true("racks on the reflectors", list_racks() == [1, 1], f"expected [1, 1], got {list_racks()}")


run_scenario(check_scenario)
