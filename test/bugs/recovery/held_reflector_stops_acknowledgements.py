#!/usr/bin/env python3
"""C19, C29: a reflector that waits for a rack does not stop the acknowledgements of one that serves.

Both reflectors have recovered from empty disks while switch-1 is dead. reflector-2 then gets an old copy of its
disk, with a deleted VM of rack 1. --control restarts it with its own disk.
"""
import os
import time

from harness.recovery import MAC, REFLECTORS, REMOTE_IP, REMOTE_MAC, SECOND_IP, SECOND_MAC, run_scenario
from harness.system import require_condition, wait_until

# Seconds. The longest bound on the wait for one source is 32.5 s.
ACKNOWLEDGEMENT_TIMEOUT = 40


def check_scenario(fabric, is_control):
    fabric.start_default_topology("2s", importing_racks=(2,))
    fabric.attach_durably(1, managed=True)
    time.sleep(1)
    fabric.copy_disk(2)
    os.rename(fabric.get_path("copy-2"), fabric.get_path("backup"))
    fabric.call_vm(1, "detach", MAC)
    time.sleep(7)
    fabric.stop_node("switch-1")
    fabric.stop_reflectors(keeps_disks=False)
    fabric.start_without_waiting(*REFLECTORS)
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in REFLECTORS), "the reflectors serve", 15)
    fabric.attach_durably(2, SECOND_MAC, SECOND_IP, managed=True)

    fabric.stop_node("reflector-2")
    if not is_control:
        os.rename(fabric.get_path("backup"), fabric.get_path("copy-2"))
        fabric.replace_disk(2)
    fabric.start_node("reflector-2")
    time.sleep(5)
    fabric.attach_vm(2, mac=REMOTE_MAC, ip=REMOTE_IP, managed=True)
    is_durable = wait_until(lambda: fabric.wait_for_acknowledgement(2, REMOTE_MAC), ACKNOWLEDGEMENT_TIMEOUT)
    awaited = [reason for reason in fabric.get_status("reflector-2").get("reasons") or [] if reason["kind"].endswith("_awaited")]
    fabric.check_true("a new VM of rack 2 is durable", is_durable,
                      f"durable={is_durable}, reflector-1 serving={fabric.has_status('reflector-1', 'serving')}, reflector-2 has {awaited}")


run_scenario(check_scenario)
