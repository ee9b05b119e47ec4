#!/usr/bin/env python3
"""B3, C13: without a fault, a move reaches the switches within 1 s although the nodes differ in bfd_interval.

The reflectors have bfd_interval 2s, and the other nodes the default. --control gives every node 2s.
"""
import random
import time

from harness.fabric import run_scenario
from harness.system import wait_until

MOVE_COUNT = 12


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]}, reflector_count=2)
    fabric.update_configs("" if is_control else "reflector", bfd_interval="2s")
    fabric.start_nodes()
    fabric.attach_durable_vm(2, 2, managed=True)
    mac, rack, durations = fabric.attach_durable_vm(1, 1, managed=True), 1, []
    for _ in range(MOVE_COUNT):
        time.sleep(random.uniform(0.1, 1.0))
        settings, rack = fabric.detach_vm(rack, mac, migration=True), 3 - rack
        start = time.monotonic()
        fabric.attach_vm(**{**settings, "rack": rack})
        wait_until(lambda: all(fabric.get_rack(mac, f"switch-{number}") == rack for number in range(1, 5)), 3)
        durations.append(round(time.monotonic() - start, 2))
    fabric.check_true("every move takes at most 1 s", max(durations) <= 1, f"seconds: {durations}")


run_scenario(check_product)
