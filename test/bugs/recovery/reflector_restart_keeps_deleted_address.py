#!/usr/bin/env python3
"""C21, C32: a switch that has missed a collection sweeps a deleted address, also after a reflector's restart with its disk.

reflector-2 restarts, and both reflectors then acknowledge a VM. It is deleted and collected while switch-3 is cut off.
switch-1, the only switch of its rack, fails before the heal. No disk is lost. --control leaves out the restart.
"""
import time

from harness.recovery import MAC, REFLECTORS, run_scenario
from harness.system import require_condition, wait_until

# Seconds.
TOMBSTONE_RETENTION, SWEEP_TIMEOUT = 12, 20


def check_scenario(fabric, is_control):
    fabric.start_default_topology(f"{TOMBSTONE_RETENTION}s")
    # The restart and the partition must be within one verification step: 150 s with the default retention.
    step = TOMBSTONE_RETENTION / 4
    time.sleep(2 * step - time.time() % step + 0.3)
    if not is_control:
        fabric.stop_node("reflector-2")
        fabric.start_node("reflector-2")
    require_condition(lambda: fabric.has_status("reflector-2", "serving"), "reflector-2 serves")
    time.sleep(0.5)
    fabric.attach_durably(1, managed=True)
    for name in [*REFLECTORS, "switch-3"]:
        fabric.require_rack(name, 1)

    fabric.drop_packets("sessions", ["switch-3"], REFLECTORS)
    time.sleep(3)
    fabric.call_vm(1, "detach", MAC)
    require_condition(lambda: all(fabric.get_address(MAC, name) is None for name in REFLECTORS), f"collection of {MAC}", 40)
    fabric.stop_node("switch-1")
    time.sleep(1)
    fabric.restore_packets("sessions")

    start = time.monotonic()
    is_swept = wait_until(lambda: fabric.get_rack(MAC, "switch-3") is None, SWEEP_TIMEOUT)
    fabric.check_true(f"switch-3 sweeps {MAC}", is_swept, f"expected no rack, got {fabric.get_rack(MAC, 'switch-3')} "
                      f"{time.monotonic() - start:.1f} s after the heal, reasons: {fabric.get_status('switch-3').get('reasons')}")


run_scenario(check_scenario)
