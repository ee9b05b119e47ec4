#!/usr/bin/env python3
"""C33: the address of a VM that ran at a fabric's first start times out, also while one switch has never run.

The unmanaged VM is in the configuration of its rack. --control attaches it after the fabric serves.
"""
import time

from harness.recovery import IP, MAC, REFLECTORS, run_scenario
from harness.system import require_condition, wait_until
from harness.testbed import VNI

# Seconds.
ADDRESS_TIMEOUT = 2
AGING_DEADLINE = 1.25 * ADDRESS_TIMEOUT + 2


def check_scenario(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]}, 2, {"address_timeout": f"{ADDRESS_TIMEOUT}s"})
    if not is_control:
        fabric.configs["rack-1"]["racks"][0]["vms"] = [{"vni": VNI, "mac": MAC, "ip": IP}]
    fabric.start_without_waiting("rack-1", "switch-1", "reflector-1")
    # The second reflector of a real fabric does not start in the same millisecond.
    time.sleep(0.3)
    fabric.start_node("reflector-2")
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in fabric.processes), "the nodes serve", 15)
    time.sleep(3)
    if is_control:
        fabric.attach_durably(1)
    for name in REFLECTORS:
        fabric.require_rack(name, 1)

    fabric.call_vm(1, "detach", MAC)
    start = time.monotonic()
    wait_until(lambda: fabric.get_rack(MAC) is None, 5 * AGING_DEADLINE, 0.05)
    rack, elapsed = fabric.get_rack(MAC), time.monotonic() - start
    fabric.check_true("the deleted address times out", rack is None and elapsed <= AGING_DEADLINE,
                      f"expected None within {AGING_DEADLINE} s, got rack {rack} after {elapsed:.1f} s")


run_scenario(check_scenario)
