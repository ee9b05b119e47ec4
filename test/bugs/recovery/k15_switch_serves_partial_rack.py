#!/usr/bin/env python3
"""K15: After the loss of every table, switch-1 must not serve a part of the 20,000 addresses of its rack."""
import time

from harness.recovery import REFLECTORS, Observer, build_static_vms, run_scenario
from harness.system import require_condition


def count_addresses(fabric, name):
    return sum(row["macs"] for row in fabric.call_api(name, "tenant-segments") or [])


def check_scenario(fabric, is_control):
    vm_count = 20000
    fabric.build_configs({1: [1], 4: [4]}, 2, None, {"tombstone_retention": "1s"})
    fabric.configs["rack-1"]["racks"][0]["vms"] = build_static_vms(vm_count, lambda number: number % 2 == 0)
    fabric.start_nodes()
    require_condition(lambda: all(count_addresses(fabric, name) == vm_count for name in REFLECTORS), f"the reflectors have {vm_count} addresses", 20)
    time.sleep(6)
    fabric.stop_node("switch-1")
    fabric.stop_reflectors(keeps_disks=is_control)
    fabric.start_without_waiting(*REFLECTORS, "switch-1")
    observer = Observer(fabric, "switch-1", vm_count, count_addresses)
    observer.poll_recovery(0)
    observer.check_convergence()


run_scenario(check_scenario)
