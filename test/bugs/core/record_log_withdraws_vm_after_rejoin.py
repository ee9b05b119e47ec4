#!/usr/bin/env python3
"""B3, B4: a restarted switch withdraws no running VM that it had in its table.

A VM is detached. A switch of another site gets that, and leaves the tenant segment. The VM is attached again in its rack, and the switch
gets it by a join. Its site then restarts in a partition, the reflector from a disk that precedes the detach. The switch withdraws the VM.

Cause: a join logged no live record with mobility 0, so the log kept the tombstone. --control omits the detach and the second attach.
"""
import time

from harness.recovery import MAC, SECOND_IP, SECOND_MAC, run_scenario
from harness.system import require_condition

SITE, OTHER_SITE = ["reflector-2", "switch-2"], ["reflector-1", "switch-1"]


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]}, 2, {"segment_hold_down": "1s"})
    fabric.start_nodes()
    fabric.attach_durably(1, managed=True)
    fabric.attach_durably(2, SECOND_MAC, SECOND_IP, managed=True)
    time.sleep(1)
    fabric.copy_disk(2)
    if not is_control:
        fabric.call_vm(1, "detach", MAC)
        require_condition(lambda: fabric.get_rack(MAC, "switch-2") is None, "switch-2 has the deletion")
    fabric.attach_vm(**{**fabric.call_vm(2, "detach", SECOND_MAC, migration=True), "rack": 1})
    require_condition(lambda: fabric.get_status("switch-2")["addresses"] == 0, "switch-2 has left the tenant segment", 30)
    if not is_control:
        fabric.attach_durably(1, managed=True)
    fabric.attach_vm(**{**fabric.call_vm(1, "detach", SECOND_MAC, migration=True), "rack": 2})
    fabric.require_rack("switch-2", 1)
    time.sleep(1)
    fabric.stop_nodes(*SITE)
    fabric.replace_disk(2)
    fabric.drop_packets("sites", SITE, OTHER_SITE)
    fabric.start_without_waiting(*SITE)
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in SITE), "the restarted site serves", 20)
    time.sleep(5)
    for name in SITE:
        fabric.check_equal(f"rack of the running VM on {name}, 5 s after it serves", fabric.get_rack(MAC, name), 1)


run_scenario(check_product)
