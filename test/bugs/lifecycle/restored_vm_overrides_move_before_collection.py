#!/usr/bin/env python3
"""B3, H12: the steps of restored_vm_overrides_move_without_reflectors.py, with a collection after the VM has arrived in rack 2.

--control has a tombstone_retention of 10 minutes instead of 1 s.
"""
import time

from harness.recovery import IP, MAC, REFLECTORS, run_scenario
from harness.testbed import VNI


def check_scenario(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]}, 2, None, {"tombstone_retention": "10m" if is_control else "1s"})
    fabric.start_nodes()
    fabric.attach_durably(1)
    fabric.stop_node("rack-1")
    fabric.drop_packets("sessions", ["switch-2"], REFLECTORS)
    time.sleep(1)
    fabric.attach_vm(2, mac=MAC, ip=IP)
    time.sleep(5)
    fabric.start_node("rack-1")
    time.sleep(2)
    fabric.end_faults()
    time.sleep(10)
    racks = [change["rack"] for change in reversed(fabric.call_api("reflector-1", "changes", {"vni": VNI, "mac": MAC}))]
    fabric.check_true("rack 1 does not follow rack 2", 1 not in racks[racks.index(2):], f"racks in the changes: {racks}")
    state = fabric.call_vm(1, "list", MAC)[0]["state"]
    fabric.check_true("state in rack 1", state == "superseded", f"expected superseded, got {state}")


run_scenario(check_scenario)
