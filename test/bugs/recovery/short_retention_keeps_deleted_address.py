#!/usr/bin/env python3
"""C21, C32: with a tombstone_retention of 1 s, a switch that has missed a collection drops a deleted address, while one switch has never run.

The VM is attached after the fabric serves, and no node restarts. --control sets a tombstone_retention of 3 s.
"""
import time

from harness.recovery import MAC, REFLECTORS, run_scenario
from harness.system import require_condition, wait_until

# Seconds. CONVERGENCE_TIMEOUT is 3 times the deadline of C32.
CONVERGENCE_TIMEOUT = 15
# The result depends on the phase of the reconnection within a 250 ms step of the floor, so the heals are HEAL_INTERVAL seconds apart.
HEAL_INTERVAL = 0.28
ISOLATED_SWITCHES = [f"switch-{number}" for number in range(3, 11)]


def check_scenario(fabric, is_control):
    fabric.build_configs({number: [number] for number in range(1, 11)}, 2, {"import": "all"}, {"tombstone_retention": "3s" if is_control else "1s"})
    fabric.start_without_waiting(*REFLECTORS, "switch-1", "rack-1", *ISOLATED_SWITCHES)
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in fabric.processes), "the nodes serve", 15)
    time.sleep(3)
    fabric.attach_durably(1, managed=True)
    for name in ISOLATED_SWITCHES:
        fabric.require_rack(name, 1)
        fabric.drop_packets(name, [name], REFLECTORS)
    # The sessions close, so that TCP does not deliver the tombstone after the heal.
    time.sleep(3)
    fabric.call_vm(1, "detach", MAC)
    require_condition(lambda: all(fabric.get_address(MAC, name) is None for name in REFLECTORS), f"collection of the tombstone of {MAC}", 15)
    for name in ISOLATED_SWITCHES:
        fabric.restore_packets(name)
        time.sleep(HEAL_INTERVAL)

    def list_stale_switches():
        return [name for name in ISOLATED_SWITCHES if fabric.get_rack(MAC, name) is not None]

    wait_until(lambda: not list_stale_switches(), CONVERGENCE_TIMEOUT, 0.2)
    stale_switches = list_stale_switches()
    fabric.check_true("switches with the deleted address", not stale_switches, f"expected none within {CONVERGENCE_TIMEOUT} s, got {stale_switches}")


run_scenario(check_scenario)
