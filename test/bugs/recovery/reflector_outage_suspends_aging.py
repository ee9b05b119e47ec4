#!/usr/bin/env python3
"""C33: a dead switch of another rack does not stop aging after an outage of the reflectors that has lost no disk.

--control restarts the reflectors at once, so that the outage is shorter than tombstone_retention.
"""
import time

from harness.recovery import MAC, REFLECTORS, run_scenario
from harness.system import require_condition, wait_until

# Seconds.
ADDRESS_TIMEOUT, TOMBSTONE_RETENTION = 2, 6
AGING_DEADLINE = 1.25 * ADDRESS_TIMEOUT + 2


def check_scenario(fabric, is_control):
    fabric.start_default_topology(f"{TOMBSTONE_RETENTION}s", address_timeout=f"{ADDRESS_TIMEOUT}s")
    fabric.attach_durably(1)
    time.sleep(2)
    fabric.stop_node("switch-4")
    fabric.stop_reflectors(keeps_disks=True)
    time.sleep(0 if is_control else TOMBSTONE_RETENTION + 1)
    fabric.start_without_waiting(*REFLECTORS)
    names = [*REFLECTORS, "switch-1", "switch-3"]
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in names), "the nodes serve")
    time.sleep(3)
    fabric.require_rack("switch-3", 1)

    fabric.call_vm(1, "detach", MAC)
    start = time.monotonic()
    wait_until(lambda: fabric.get_rack(MAC) is None, 5 * AGING_DEADLINE, 0.05)
    rack, elapsed = fabric.get_rack(MAC), time.monotonic() - start
    fabric.check_true("the deleted address times out", rack is None and elapsed <= AGING_DEADLINE,
                      f"expected None within {AGING_DEADLINE} s, got rack {rack} after {elapsed:.1f} s")


run_scenario(check_scenario)
