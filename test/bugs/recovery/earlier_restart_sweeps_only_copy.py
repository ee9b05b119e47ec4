#!/usr/bin/env python3
"""C18: a switch keeps the only copy of an acknowledged address, also if it has seen an earlier restart of a reflector.

reflector-2 restarts with its disk, and the steps of one_lost_disk_sweeps_only_copy.py follow at once. --control leaves out that restart.
"""
import time

from harness.recovery import REFLECTORS, Observer, run_scenario
from harness.system import require_condition

# Seconds. TOMBSTONE_RETENTION exceeds the outage of reflector-2, so that its table stays continuous.
TOMBSTONE_RETENTION, OBSERVATION_TIME = 12, 6


def check_scenario(fabric, is_control):
    fabric.start_default_topology(f"{TOMBSTONE_RETENTION}s")
    # Both stops of reflector-2 must be within one verification step: 150 s with the default retention.
    step = TOMBSTONE_RETENTION / 4
    time.sleep(2 * step - time.time() % step + 0.3)
    if not is_control:
        fabric.stop_node("reflector-2")
        fabric.start_node("reflector-2")
    require_condition(lambda: fabric.has_status("reflector-2", "serving"), "reflector-2 serves")
    time.sleep(0.5)
    fabric.stop_node("reflector-2")
    fabric.attach_durably(1, managed=True)
    fabric.require_rack("switch-3", 1)

    fabric.drop_packets("sessions", ["switch-3"], REFLECTORS)
    fabric.stop_nodes("switch-1", "reflector-1")
    fabric.replace_disk(1)
    fabric.start_without_waiting(*REFLECTORS)
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in REFLECTORS), "the reflectors serve", 15)
    time.sleep(1.75 * TOMBSTONE_RETENTION)
    fabric.restore_packets("sessions")

    observer = Observer(fabric, "switch-3", 1)
    observer.poll_answers(OBSERVATION_TIME)
    observer.check_convergence()


run_scenario(check_scenario)
