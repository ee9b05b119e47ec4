#!/usr/bin/env python3
"""C33, C34: a configured switch that has never started stops neither collection nor the aging of another rack.

A new fabric lists switch-3, which is not installed yet. The reflectors restart one at a time, with their disks.
--control runs switch-3 once and kills it.
"""
import time

from harness.fabric import run_scenario
from harness.system import require_condition, wait_until

ADDRESS_TIMEOUT, RETENTION = 3, 10


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3]}, reflector_count=2)
    fabric.update_configs("switch", address_timeout=f"{ADDRESS_TIMEOUT}s")
    fabric.update_configs("reflector", tombstone_retention=f"{RETENTION}s")
    names = [name for name in fabric.configs if is_control or name != "switch-3"]
    for name in names:
        fabric.start_node(name)
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in names if name != "rack-2"), "the nodes serve")
    time.sleep(1)
    if is_control:
        fabric.stop_node("switch-3")
    managed_mac, unmanaged_mac = fabric.attach_durable_vm(1, 1, managed=True), fabric.attach_durable_vm(1, 2)
    fabric.detach_vm(1, managed_mac)
    for name in "reflector-1", "reflector-2":
        fabric.stop_node(name)
        fabric.start_node(name)
        require_condition(lambda: fabric.has_status(name, "serving"), f"{name} serves")
    time.sleep(3)

    fabric.detach_vm(1, unmanaged_mac)
    wait_until(lambda: fabric.get_rack(unmanaged_mac) is None, 5 * ADDRESS_TIMEOUT, 0.1)
    fabric.check_equal(f"rack of the deleted unmanaged VM after {5 * ADDRESS_TIMEOUT} s", fabric.get_rack(unmanaged_mac), None)
    is_collected = wait_until(lambda: fabric.get_address(managed_mac) is None, 2 * RETENTION, 0.1)
    fabric.check_equal("the managed VM's tombstone is collected", is_collected, True)


run_scenario(check_product)
