#!/usr/bin/env python3
"""C17, C32, H10: a duplicate MAC stays reported, and the remaining VM is learned, after a rolling restart of its switches.

A MAC is alive in racks 1 and 2. The switches of the rack that does not have the address restart one at a time. Then the
other rack's VM is deleted. --control restarts no switch.
"""
import time

from harness.fabric import format_ip, run_scenario
from harness.system import require_condition, wait_until

SWITCHES = {1: ["switch-1", "switch-2"], 2: ["switch-3", "switch-4"]}
MAX_RECLAIM_DELAY = 8


def get_min_reclaim_count(fabric):
    return min(max((row["reclaims"] for row in fabric.call_api(name, "duplicates") or []), default=0)
               for names in SWITCHES.values() for name in names)


def restart_switches(fabric, rack):
    for name in SWITCHES[rack]:
        fabric.stop_node(name)
        fabric.start_node(name)
        fabric.wait_until_settled(name)
        time.sleep(1)


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]}, reflector_count=2)
    fabric.start_nodes()
    mac = fabric.attach_durable_vm(1, 1)
    fabric.attach_vm(2, mac=mac, ip=format_ip(1))
    # From 8 reclaims on, each switch waits for MAX_RECLAIM_DELAY.
    require_condition(lambda: get_min_reclaim_count(fabric) >= 8, "every switch has reclaimed the address 8 times", 90)
    # Two reclaims can be milliseconds apart, so the script reads the change log.
    last_change = fabric.list_changes(mac)[-1]
    require_condition(lambda: fabric.list_changes(mac)[-1] != last_change, "the next reclaim", 2 * MAX_RECLAIM_DELAY)
    time.sleep(0.3)
    if not is_control:
        restart_switches(fabric, 3 - fabric.get_rack(mac))

    last_sequence = fabric.list_changes(mac)[-1][0]

    def list_seen_racks():
        return sorted({rack for sequence, rack, _ in fabric.list_changes(mac) if sequence >= last_sequence})

    wait_until(lambda: list_seen_racks() == [1, 2], 2.5 * MAX_RECLAIM_DELAY, 0.1)
    fabric.check_equal("racks that have had the duplicate address", list_seen_racks(), [1, 2])

    remaining_rack = 3 - fabric.get_rack(mac)
    fabric.detach_vm(3 - remaining_rack, mac)
    wait_until(lambda: fabric.get_rack(mac) == remaining_rack, 2 * MAX_RECLAIM_DELAY)
    fabric.check_equal(f"rack of the remaining VM, whose state is {fabric.get_vm_state(remaining_rack, mac)}", fabric.get_rack(mac), remaining_rack)


run_scenario(check_product)
