#!/usr/bin/env python3
"""H13, C32: the steps of deletion_after_cancellation_is_lost_in_partition.py, with a restart of rack-1 between the deletion and the heal.

--control leaves out the restart.
"""
import signal
import time

from harness.cancelled_migrations import return_to_source_in_partition
from harness.recovery import MAC, REFLECTORS, run_scenario
from harness.system import require_condition

OBSERVATION_SECONDS = 15


def check_scenario(fabric, is_control):
    return_to_source_in_partition(fabric)
    fabric.call_vm(1, "detach", MAC)
    require_condition(lambda: fabric.get_rack(MAC) is None, f"reflector-1 withdraws {MAC}")
    time.sleep(2)
    if not is_control:
        fabric.stop_node("rack-1", signal.SIGTERM)
        fabric.start_node("rack-1")
    time.sleep(2)
    fabric.end_faults()

    time.sleep(OBSERVATION_SECONDS)
    racks = {name: fabric.get_rack(MAC, name) for name in [*REFLECTORS, "switch-1", "switch-3"]}
    fabric.check_true(f"no node has {MAC}", set(racks.values()) == {None}, f"expected no rack, got {racks}")


run_scenario(check_scenario)
