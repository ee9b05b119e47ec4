#!/usr/bin/env python3
"""C16, C18: the timeout of an earlier stay does not withdraw a later one, also if the reflector that acknowledged it loses its disk.

The steps are those of old_timeout_withdraws_returned_vm.py until the VM is durable. reflector-1 then restarts with an empty disk,
and reaches reflector-2 before the switches do. switch-1 stays cut off. --control keeps the disk.
"""
import time

from harness.recovery import IP, MAC, REFLECTORS, Observer, run_scenario
from harness.system import require_condition

SWITCHES = [f"switch-{number}" for number in (1, 2, 3, 4)]


def check_scenario(fabric, is_control):
    fabric.start_default_topology(address_timeout="6s")
    fabric.attach_durably(1, managed=True)
    fabric.drop_packets("link", ["rack-1"], ["switch-1"])
    time.sleep(0.5)
    fabric.call_vm(1, "detach", MAC)
    fabric.attach_vm(1, mac=MAC, ip=IP, managed=True)
    time.sleep(0.5)
    fabric.stop_node("reflector-2")
    fabric.start_node("reflector-2")
    require_condition(lambda: fabric.has_status("reflector-2", "serving"), "reflector-2 serves")
    require_condition(lambda: all(fabric.get_rack(MAC, name) is None for name in REFLECTORS), f"timeout of {MAC}", 15)

    fabric.drop_packets("isolation", ["reflector-2"], ["reflector-1", *SWITCHES])
    time.sleep(4)
    fabric.restore_packets("link")
    fabric.wait_until_durable(1, MAC)
    fabric.require_rack("switch-3", 1)

    fabric.drop_packets("origin", ["switch-1"], REFLECTORS)
    fabric.drop_packets("sessions", SWITCHES, REFLECTORS)
    fabric.stop_node("reflector-1")
    if not is_control:
        fabric.replace_disk(1)
    fabric.restore_packets("isolation")
    fabric.start_node("reflector-1")
    time.sleep(1)
    observer = Observer(fabric, "switch-3", 1)
    fabric.restore_packets("sessions")
    observer.poll_answers(3)
    observer.check_convergence()


run_scenario(check_scenario)
