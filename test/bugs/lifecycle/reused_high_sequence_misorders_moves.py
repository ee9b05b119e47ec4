#!/usr/bin/env python3
"""B3, C14: an older location of an unmanaged VM overrides no newer one, also if a deleted VM had its MAC under a high sequence.

The deleted VM has the sequence 2^62. During a partition, the unmanaged VM moves twice within one site, and then to the other.
--control gives the deleted VM the sequence 5.
"""
import time

from harness.recovery import MAC, run_scenario
from harness.testbed import VNI

SITES = (["reflector-1", "switch-1", "switch-4"], ["reflector-2", "switch-2", "switch-3"])


def get_version(record):
    return int(record["sequence"]), int(record.get("revision", 0))


def check_scenario(fabric, is_control):
    fabric.start_default_topology(importing_racks=(1, 2, 3, 4))
    fabric.attach_durably(1, managed=True, sequence=str(5 if is_control else 1 << 62))
    fabric.call_vm(1, "detach", MAC)
    fabric.require_rack("switch-3", None)
    fabric.attach_durably(1)
    time.sleep(1)

    fabric.drop_packets("sites", *SITES)
    time.sleep(4)
    for source, target in ((1, 4), (4, 1), (1, 2)):
        fabric.migrate_vm(source, target)
        time.sleep(1)
    version = get_version(fabric.get_address(MAC, "reflector-2"))
    fabric.restore_packets("sites")
    time.sleep(5)
    changes = fabric.call_api("reflector-2", "changes", {"vni": VNI, "mac": MAC})
    racks = sorted({change["rack"] for change in changes if get_version(change) >= version})
    fabric.check_true("racks on reflector-2 since the last move", racks == [2], f"expected [2], got {racks}")


run_scenario(check_scenario)
