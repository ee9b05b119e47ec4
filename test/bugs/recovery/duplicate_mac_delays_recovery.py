#!/usr/bin/env python3
"""C20, C30: reflectors that have lost their disks recover from the tables of the running switches, and answer joins within 5 s.

One tenant has MACs that are alive in two racks. Both reflectors restart with empty disks, half a second apart. Neither serves
for up to 8 s, so no tenant gets an acknowledgement.

Cause: IsVerifying (internal/edge/learning/joins.go) awaits each learning task, also one in the backoff of a duplicate address.
--control attaches each MAC in one rack.
"""
import time

from harness.fabric import format_ip, format_mac
from harness.recovery import run_scenario
from harness.system import wait_until

DUPLICATE_COUNT = 6


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3]}, 2)
    fabric.start_nodes()
    # The backoffs start at different times, so that one of them has just begun at the restart.
    for number in range(1, DUPLICATE_COUNT + 1):
        for rack in (1,) if is_control else (1, 2):
            fabric.attach_vm(rack, mac=format_mac(number), ip=format_ip(number))
        time.sleep(1)
    time.sleep(5)
    fabric.stop_reflectors(keeps_disks=False)
    time.sleep(1)
    fabric.start_node("reflector-1")
    time.sleep(0.5)
    fabric.start_node("reflector-2")
    started_at = time.monotonic()
    wait_until(lambda: fabric.has_status("reflector-1", "serving"), 35, 0.05)
    duration = time.monotonic() - started_at
    fabric.check_true("reflector-1 serves within 5 s", duration < 5, f"after {duration:.1f} s")


run_scenario(check_product)
