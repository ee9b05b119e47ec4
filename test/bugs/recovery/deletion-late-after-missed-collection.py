#!/usr/bin/env python3
"""H13, C21: a switch that has missed a collection drops a deleted address within 1 s of having a reflector again.

Switch-3 has no reflector while a managed VM is deleted and its tombstone collected. --control keeps the tombstone for 10 minutes.
"""
import time

from harness.fabric import run_scenario
from harness.system import require_condition, wait_until


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3]}, reflector_count=2)
    fabric.update_configs("reflector", tombstone_retention="10m" if is_control else "1s")
    fabric.start_nodes()
    fabric.attach_durable_vm(2, 2, managed=True)
    mac = fabric.attach_durable_vm(1, 1, managed=True)
    require_condition(lambda: fabric.get_rack(mac, "switch-3") == 1, "switch-3 has the address")

    switch_ip = fabric.get_ip("switch-3")
    fabric.set_drop_rules([f"ip saddr {switch_ip} ip daddr 127.0.0.0/24", f"ip saddr 127.0.0.0/24 ip daddr {switch_ip}"])
    time.sleep(1)
    fabric.detach_vm(1, mac)
    time.sleep(4)
    require_condition(lambda: is_control or fabric.get_address(mac) is None, "the collection of the tombstone")
    fabric.set_drop_rules([])
    require_condition(lambda: fabric.has_status("switch-3", "serving"), "switch-3 serves")
    start = time.monotonic()
    wait_until(lambda: fabric.get_rack(mac, "switch-3") is None, 10)
    elapsed = time.monotonic() - start
    fabric.check_true("time for which serving switch-3 keeps the deleted address", elapsed <= 1, f"expected at most 1 s, got {elapsed:.2f} s")


run_scenario(check_product)
