#!/usr/bin/env python3
"""C34: a switch that has never run does not stop collection, also if reflector-1 restarts before reflector-2 is installed.

switch-3 never starts. --control leaves out the restart.
"""
from harness.recovery import MAC, REMOTE_IP, REMOTE_MAC, run_scenario
from harness.system import require_condition, wait_until

# Seconds, and 10 times tombstone_retention.
COLLECTION_TIMEOUT = 10


def start_and_wait(fabric, *names):
    fabric.start_without_waiting(*names)
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in fabric.processes), "the nodes serve", 20)


def check_scenario(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2, 3]}, 2, None, {"tombstone_retention": "1s"})
    start_and_wait(fabric, "reflector-1", "switch-1", "switch-2", "rack-1", "rack-2")
    fabric.attach_durably(2, REMOTE_MAC, REMOTE_IP, managed=True)
    if not is_control:
        fabric.stop_node("reflector-1")
        start_and_wait(fabric, "reflector-1")
    start_and_wait(fabric, "reflector-2")
    fabric.attach_durably(1, managed=True)
    fabric.call_vm(1, "detach", MAC)
    is_collected = wait_until(lambda: fabric.get_address(MAC) is None, COLLECTION_TIMEOUT, 0.05)
    fabric.check_true("the tombstone is collected", is_collected, f"expected None, got {fabric.get_address(MAC)}")


run_scenario(check_scenario)
