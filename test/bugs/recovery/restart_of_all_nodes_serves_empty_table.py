#!/usr/bin/env python3
"""B4: After every reflector has lost its disk and every switch has restarted, no node serves a part of the running VMs.

--control keeps the disks.
"""
import time

from harness.recovery import REFLECTORS, Observer, build_static_vms, run_scenario
from harness.system import require_condition

VM_COUNT = 5000


def count_addresses(fabric, name):
    return sum(row["macs"] for row in fabric.call_api(name, "tenant-segments") or [])


def check_scenario(fabric, is_control):
    fabric.build_configs({1: [1], 4: [4]}, 2)
    fabric.configs["rack-1"]["racks"][0]["vms"] = build_static_vms(VM_COUNT, lambda number: number % 2 == 0)
    fabric.start_nodes()
    require_condition(lambda: all(count_addresses(fabric, name) == VM_COUNT for name in REFLECTORS), f"the reflectors have {VM_COUNT} addresses", 20)
    time.sleep(2)
    fabric.stop_nodes("switch-1", "switch-4")
    fabric.stop_reflectors(keeps_disks=is_control)
    fabric.start_without_waiting("switch-1", "switch-4", *REFLECTORS)
    observer = Observer(fabric, "reflector-1", VM_COUNT, count_addresses)
    observer.poll_recovery(0)
    observer.check_convergence()


run_scenario(check_scenario)
