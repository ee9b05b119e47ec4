#!/usr/bin/env python3
"""H6, H12: a managed VM without a device is in one rack after an abort, also if its destination has restarted before that.

The caller does not detach the destination. --control restarts the destination after the abort.
"""
import time

from harness.recovery import MAC, run_scenario


def check_scenario(fabric, is_control):
    fabric.start_default_topology(importing_racks=(1, 2, 3))
    fabric.attach_durably(1, managed=True, sequence="10")
    fabric.call_api("rack-2", "vm/attach", fabric.call_vm(1, "migration/begin", MAC, to_rack=2))
    # The source does not run until the abort, so that its offer does not expire first.
    fabric.stop_node("rack-1")
    fabric.stop_node("rack-2")
    if not is_control:
        fabric.start_node("rack-2")
        fabric.wait_until_settled("rack-2")
    fabric.start_node("rack-1")
    fabric.wait_until_settled("rack-1")
    fabric.call_vm(1, "migration/abort", MAC, to_rack=2)
    if is_control:
        fabric.start_node("rack-2")
    time.sleep(5)
    states = [fabric.call_vm(rack, "list", MAC)[0]["state"] for rack in (1, 2)]
    fabric.check_true("states in racks 1 and 2", states == ["durable", "superseded"], f"expected durable and superseded, got {states}")
    fabric.check_true("rack of the address", fabric.get_rack(MAC, "switch-3") == 1, "expected rack 1")


run_scenario(check_scenario)
