#!/usr/bin/env python3
"""B3, H12: an unmanaged VM that has moved while its rack process was down keeps its new rack, also if that had no reflector meanwhile.

--control restores the sessions of rack 2 before rack-1 starts.
"""
import time

from harness.recovery import IP, MAC, REFLECTORS, run_scenario
from harness.testbed import VNI


def check_scenario(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]}, 2)
    fabric.start_nodes()
    fabric.attach_durably(1)
    fabric.stop_node("rack-1")
    fabric.drop_packets("sessions", ["switch-3", "switch-4"], REFLECTORS)
    time.sleep(1)
    fabric.attach_vm(2, mac=MAC, ip=IP)
    time.sleep(2)
    if is_control:
        fabric.restore_packets("sessions")
        fabric.wait_until_durable(2, MAC)
        time.sleep(1)
    fabric.start_node("rack-1")
    time.sleep(2)
    fabric.end_faults()
    time.sleep(15)
    racks = [change["rack"] for change in reversed(fabric.call_api("reflector-1", "changes", {"vni": VNI, "mac": MAC}))]
    fabric.check_true("rack 1 does not follow rack 2", 2 in racks and 1 not in racks[racks.index(2):], f"racks in the changes: {racks}")
    state = fabric.call_vm(1, "list", MAC)[0]["state"]
    fabric.check_true("state in rack 1", state == "superseded", f"expected superseded, got {state}")


run_scenario(check_scenario)
