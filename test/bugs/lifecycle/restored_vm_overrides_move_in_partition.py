#!/usr/bin/env python3
"""B3, H12: an unmanaged VM that has moved while its rack process was down keeps its new rack, also if that process restarts in a partition.

Its address has timed out before the partition. --control heals the partition before rack-1 starts.
"""
import time

from harness.recovery import MAC, run_scenario
from harness.system import require_condition
from harness.testbed import VNI

SITES = (["reflector-1", "switch-1", "switch-4"], ["reflector-2", "switch-2", "switch-3"])


def check_scenario(fabric, is_control):
    fabric.start_default_topology(importing_racks=(2, 4), address_timeout="3s")
    fabric.attach_durably(1)
    fabric.stop_node("rack-1")
    require_condition(lambda: fabric.get_rack(MAC) is None, f"the timeout of {MAC}", 15)
    fabric.drop_packets("sites", *SITES)
    time.sleep(4)
    fabric.attach_durably(2)
    if is_control:
        fabric.restore_packets("sites")
        fabric.require_rack("switch-4", 2)
    fabric.start_node("rack-1")
    time.sleep(3)
    fabric.end_faults()
    time.sleep(10)
    racks = [change["rack"] for change in reversed(fabric.call_api("reflector-2", "changes", {"vni": VNI, "mac": MAC}))]
    fabric.check_true("rack 1 does not follow rack 2", 1 not in racks[racks.index(2):], f"racks in the changes: {racks}")
    state = fabric.call_vm(1, "list", MAC)[0]["state"]
    fabric.check_true("state in rack 1", state == "superseded", f"expected superseded, got {state}")


run_scenario(check_scenario)
