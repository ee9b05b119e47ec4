#!/usr/bin/env python3
"""H13, C32: a detach withdraws a managed VM whose canceled migration was to the other side of a partition.

--control heals the partition before the detach.
"""
import time

from harness.cancelled_migrations import return_to_source_in_partition
from harness.recovery import MAC, REFLECTORS, run_scenario
from harness.system import require_condition

OBSERVATION_SECONDS = 15


def check_scenario(fabric, is_control):
    return_to_source_in_partition(fabric)
    if is_control:
        fabric.end_faults()
        fabric.wait_until_settled(*fabric.configs)
    fabric.call_vm(1, "detach", MAC)
    require_condition(lambda: fabric.get_rack(MAC) is None, f"reflector-1 withdraws {MAC}")
    time.sleep(1)
    fabric.end_faults()

    time.sleep(OBSERVATION_SECONDS)
    racks = {name: fabric.get_rack(MAC, name) for name in [*REFLECTORS, "switch-1", "switch-3"]}
    fabric.check_true(f"no node has {MAC}", set(racks.values()) == {None}, f"expected no rack, got {racks}")


run_scenario(check_scenario)
