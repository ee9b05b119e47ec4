#!/usr/bin/env python3
"""C18, C32: a new VM with the MAC of a deleted one, and sequence 1, reaches a switch that collects the tombstone late.

switch-3 is paused for less than tombstone_retention, across the collection.
--control gives the new VM a sequence above that of the deleted one.
"""
import signal
import time

from harness.recovery import MAC, REFLECTORS, run_scenario
from harness.system import require_condition, wait_until

# Seconds.
TOMBSTONE_RETENTION, CONVERGENCE_TIMEOUT = 8, 15


def check_scenario(fabric, is_control):
    fabric.start_default_topology(f"{TOMBSTONE_RETENTION}s", importing_racks=(2, 3))
    fabric.attach_durably(1, managed=True, sequence="5")
    fabric.call_vm(1, "detach", MAC)
    time.sleep(TOMBSTONE_RETENTION - 1)
    fabric.processes["switch-3"].send_signal(signal.SIGSTOP)
    require_condition(lambda: all(fabric.get_address(MAC, name) is None for name in [*REFLECTORS, "switch-2"]), f"collection of the tombstone of {MAC}")
    fabric.attach_durably(2, managed=True, sequence="6" if is_control else "1")
    # The standby feed sends its batch within 2 s.
    time.sleep(0.6)
    fabric.processes["switch-3"].send_signal(signal.SIGCONT)

    time.sleep(1)
    wait_until(lambda: fabric.get_rack(MAC, "switch-3") == 2, CONVERGENCE_TIMEOUT, 0.05)
    racks = {name: fabric.get_rack(MAC, name) for name in [*REFLECTORS, "switch-2", "switch-3"]}
    fabric.check_true("every node has the durable address", set(racks.values()) == {2},
                      f"expected rack 2, got {racks}; switch-3 settled={fabric.has_status('switch-3', 'settled')}")


run_scenario(check_scenario)
