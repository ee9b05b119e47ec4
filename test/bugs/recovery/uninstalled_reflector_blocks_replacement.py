#!/usr/bin/env python3
"""C30, C31: a reflector that is not installed yet does not block the replacement of a disk, while another serves.

--control runs reflector-3 from the start, and kills it before the replacement.
"""
import time

from harness.recovery import run_scenario
from harness.system import require_condition, wait_until

# Seconds. The longest bound on the wait for one source is 32.5 s.
RECOVERY_TIMEOUT = 40


def check_serving(fabric, name):
    start = time.monotonic()
    is_serving = wait_until(lambda: fabric.has_status(name, "serving"), RECOVERY_TIMEOUT, 0.05)
    awaited = [reason["peer"] for reason in fabric.get_status(name).get("reasons") or [] if reason["kind"] == "source_awaited"]
    fabric.check_true(f"{name} serves", is_serving, f"serving={bool(is_serving)} after {time.monotonic() - start:.1f} s, awaited: {awaited}")


def start_fabric(fabric, absent_names):
    """Start every node but absent_names, attach a VM, and wait until it is older than tombstone_retention."""
    fabric.build_configs({1: [1, 2], 2: [2, 3]}, 3, None, {"tombstone_retention": "2s"})
    names = [name for name in fabric.configs if name not in absent_names]
    fabric.start_without_waiting(*names)
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in names), "the nodes serve", 15)
    fabric.attach_durably(1, managed=True)
    time.sleep(7)


def check_scenario(fabric, is_control):
    start_fabric(fabric, [] if is_control else ["reflector-3"])
    fabric.stop_nodes("reflector-1", *(["reflector-3"] if is_control else []))
    fabric.replace_disk(1)
    fabric.start_node("reflector-1")
    check_serving(fabric, "reflector-1")


run_scenario(check_scenario)
