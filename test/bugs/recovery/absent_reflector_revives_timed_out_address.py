#!/usr/bin/env python3
"""C21: a switch's copy with a higher number does not bring back an address that has timed out, also while a reflector is down.

Only switch-3, which is cut off, keeps the VM's last number through a restart of the reflectors from old disks. Rack 1 has
failed, and the lower number times out. reflector-2 then fails, and switch-3 returns. --control leaves reflector-2 running.
"""
import time

from harness.recovery import MAC, REFLECTORS, Observer, run_scenario
from harness.system import require_condition


def check_scenario(fabric, is_control):
    fabric.start_default_topology(address_timeout="6s")
    fabric.attach_durably(1, managed=True)
    for number in (1, 2):
        fabric.copy_disk(number)
    fabric.call_vm(1, "detach", MAC)
    fabric.attach_durably(1, managed=True)
    sequence = fabric.get_address(MAC)["sequence"]
    require_condition(lambda: fabric.get_address(MAC, "switch-3")["sequence"] == sequence, f"switch-3 has the sequence {sequence}")

    fabric.drop_packets("sessions", ["switch-3"], REFLECTORS)
    fabric.stop_nodes("rack-1", "switch-1")
    fabric.stop_reflectors(keeps_disks=False)
    time.sleep(0.5)
    fabric.start_without_waiting(*REFLECTORS, "switch-1")
    fabric.require_rack("reflector-1", 1)
    require_condition(lambda: all(fabric.get_rack(MAC, name) is None for name in REFLECTORS), f"timeout of {MAC}", 30)
    if not is_control:
        fabric.stop_node("reflector-2")
    time.sleep(4)

    observer = Observer(fabric, "reflector-1", None)
    fabric.restore_packets("sessions")
    observer.poll_answers(20)
    fabric.check_true("wrong answers of reflector-1", observer.wrong_count == 0, f"expected 0, got {observer.wrong_count}")


run_scenario(check_scenario)
