#!/usr/bin/env python3
"""B3, C14, H12: a managed VM that has moved while its rack process was down is superseded, also if that restarts in a partition.

The VM has no device. --control leaves the partition out.
"""
import time

from harness.recovery import MAC, run_scenario
from harness.testbed import VNI


def check_scenario(fabric, is_control):
    fabric.start_default_topology(importing_racks=(2, 3))
    fabric.attach_durably(1, managed=True, sequence="1")
    time.sleep(1)
    fabric.stop_node("rack-1")
    if not is_control:
        fabric.drop_packets("sites", ["reflector-1", "switch-1"], ["reflector-2", "switch-2", "switch-3", "switch-4"])
    time.sleep(1)
    fabric.attach_durably(2, managed=True, sequence="2")
    fabric.require_rack("switch-3", 2)
    fabric.start_node("rack-1")
    time.sleep(3)
    fabric.end_faults()
    time.sleep(15)

    racks = [change["rack"] for change in reversed(fabric.call_api("reflector-2", "changes", {"vni": VNI, "mac": MAC}))]
    fabric.check_true("rack 1 does not follow rack 2", 1 not in racks[racks.index(2):], f"racks in the changes of reflector-2: {racks}")
    states = [fabric.call_vm(rack, "list", MAC)[0]["state"] for rack in (1, 2)]
    fabric.check_true("states in racks 1 and 2", states == ["superseded", "durable"], f"expected superseded and durable, got {states}")


run_scenario(check_scenario)
