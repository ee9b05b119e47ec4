#!/usr/bin/env python3
"""B3, B4: a restarted switch withdraws no acknowledged address of a running VM. Default settings; no disk is lost.

While the reflector of a site is stopped, a VM of another site is detached and attached again in the same rack. The site's switch gets
both changes. Then the site restarts in a partition. Its reflector has the VM in the right rack, but the switch replaces that record by the
tombstone of its record log, and sends that to the reflector. The site lacks the address until the heal.

Cause: logAddress (internal/edge/recordlog.go) omits a live record with mobility 0, so the log keeps the tombstone that this has replaced.
--control omits the detach and the second attach.
"""
import time

from harness.recovery import MAC, SECOND_IP, SECOND_MAC, run_scenario
from harness.system import require_condition, wait_until

SITE, OTHER_SITE = ["reflector-2", "switch-2"], ["reflector-1", "switch-1"]


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]}, 2)
    fabric.start_nodes()
    fabric.attach_durably(1, managed=True)
    fabric.attach_durably(2, SECOND_MAC, SECOND_IP, managed=True)
    fabric.stop_node("reflector-2")
    if not is_control:
        fabric.call_vm(1, "detach", MAC)
        require_condition(lambda: fabric.get_rack(MAC, "switch-2") is None, "switch-2 has the deletion")
        fabric.attach_durably(1, managed=True)
    fabric.require_rack("switch-2", 1)
    time.sleep(1)
    fabric.stop_node("switch-2")
    fabric.drop_packets("sites", SITE, OTHER_SITE)
    fabric.start_without_waiting(*SITE)
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in SITE), "the restarted site serves", 20)
    time.sleep(5)
    for name in SITE:
        fabric.check_equal(f"rack of the running VM on {name}, 5 s after it serves", fabric.get_rack(MAC, name), 1)
    fabric.end_faults()
    fabric.check_true("the site has the VM after the heal", wait_until(lambda: all(fabric.get_rack(MAC, name) == 1 for name in SITE), 10))


run_scenario(check_product)
