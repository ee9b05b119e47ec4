#!/usr/bin/env python3
"""C32: 5 s after a partition, the reflector must have the prefixes that have changed during it, in a rack near its limit of VMs with prefixes.

In the control, the same number of changes is in 4 pages.
"""

import time

from harness.fabric import format_ip, format_mac
from harness.limits import call_in_parallel
from harness.recovery import run_scenario
from harness.system import require_condition, wait_until

CHANGE_COUNT, SLOTS_PER_PAGE, CONVERGENCE_TIMEOUT = 250, 64, 5


def run_test(fabric, is_control):
    def attach_vm(number):
        fabric.attach_vm(1, mac=format_mac(number + 2), ip=format_ip(number + 2), managed=True, prefixes=[f"20.0.{number >> 8}.{number & 255}/32"])

    def count_changed_prefixes():
        return sum(route["prefix"].startswith("30.") for route in fabric.call_api("reflector-1", "routes", {"limit": 100000}))

    fabric.build_configs({1: [1]})
    fabric.start_nodes()
    fabric.call_api("reflector-1", "networks/create", {"name": "blue", "vni": 50001})
    fabric.call_api("reflector-1", "networks/add-subnet", {"network": "blue", "vni": 100, "gateways": ["10.0.0.1/8"]})
    vm_count = CHANGE_COUNT * SLOTS_PER_PAGE
    call_in_parallel(attach_vm, range(vm_count))
    require_condition(lambda: fabric.get_status("switch-1")["detail"]["routing"]["prefixes"] == vm_count, f"switch-1 has {vm_count} prefixes", 30)
    fabric.drop_packets("partition", ["switch-1"], ["reflector-1"])
    time.sleep(1)
    for index in range(CHANGE_COUNT):
        fabric.call_vm(1, "update", format_mac(2 + (index if is_control else index * SLOTS_PER_PAGE)), prefixes=[f"30.0.0.{index}/32"])
    fabric.restore_packets("partition")
    start = time.monotonic()
    time.sleep(CONVERGENCE_TIMEOUT)
    print("switch-1 is settled:", fabric.has_status("switch-1", "settled"))
    fabric.check_equal(f"changed prefixes {CONVERGENCE_TIMEOUT} s after the heal", count_changed_prefixes(), CHANGE_COUNT)
    wait_until(lambda: count_changed_prefixes() == CHANGE_COUNT, 25, 0.5)
    print(f"{count_changed_prefixes()} after {time.monotonic() - start:.1f} s")


run_scenario(run_test)
