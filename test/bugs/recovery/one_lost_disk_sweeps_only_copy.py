#!/usr/bin/env python3
"""C18: a switch keeps the only copy of an acknowledged address after one of two reflectors has lost its disk.

Every node has run. reflector-1 acknowledges the VM while reflector-2 is stopped. Then switch-1 fails,
reflector-1 loses its disk, and switch-3 misses a collection. --control keeps the disk.
"""
import time

from harness.recovery import REFLECTORS, Observer, run_scenario
from harness.system import require_condition

# Seconds. TOMBSTONE_RETENTION exceeds the outage of reflector-2, so that its table stays continuous.
TOMBSTONE_RETENTION, OBSERVATION_TIME = 12, 6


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

    observer = Observer(fabric, "switch-3", 1)
    observer.poll_answers(OBSERVATION_TIME)
    observer.check_convergence()


run_scenario(check_scenario)
