#!/usr/bin/env python3
"""B3, C17: each move of an unmanaged VM takes under 1 s, also if a deleted managed VM had its MAC under a high sequence.

There is no fault. The deleted VM has the sequence 2^62, which docs/hosts.md permits. --control gives it the sequence 5.
"""
import time

from harness.recovery import MAC, run_scenario
from harness.system import wait_until

MOVE_COUNT, STAY_SECONDS = 18, 1


def check_scenario(fabric, is_control):
    fabric.start_default_topology(importing_racks=(1, 2, 3))
    fabric.attach_durably(1, managed=True, sequence=str(5 if is_control else 1 << 62))
    fabric.call_vm(1, "detach", MAC)
    fabric.require_rack("switch-3", None)
    fabric.attach_durably(1)

    source, target, durations = 1, 2, []
    for _ in range(MOVE_COUNT):
        time.sleep(STAY_SECONDS)
        fabric.attach_vm(**{**fabric.call_vm(source, "detach", MAC, migration=True), "rack": target})
        start = time.monotonic()
        wait_until(lambda: fabric.get_rack(MAC, "switch-3") == target, 10)
        durations.append(round(time.monotonic() - start, 2))
        source, target = target, source
    fabric.check_true("duration of each move", max(durations) < 1, f"expected under 1 s, got {durations}")
    duplicates = fabric.call_api("switch-1", "duplicates")
    fabric.check_true("switch-1 reports no duplicate", not duplicates, f"expected none, got {duplicates}")


run_scenario(check_scenario)
