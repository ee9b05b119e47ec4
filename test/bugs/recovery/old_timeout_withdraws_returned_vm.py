#!/usr/bin/env python3
"""C16, C18: the timeout of an earlier stay does not withdraw a later one that was acknowledged after that timeout.

While rack 1 has no link, its managed VM is detached and attached again, reflector-2 restarts, and the address times out.
The link returns while reflector-2 is cut off, and the VM becomes durable. reflector-2 then reaches the switches before
reflector-1. --control leaves out the restart.
"""
import time

from harness.recovery import IP, MAC, REFLECTORS, Observer, run_scenario
from harness.system import require_condition
from harness.testbed import VNI

SWITCHES = [f"switch-{number}" for number in (1, 2, 3, 4)]


def check_scenario(fabric, is_control):
    fabric.start_default_topology(address_timeout="6s")
    fabric.attach_durably(1, managed=True)
    fabric.drop_packets("link", ["rack-1"], ["switch-1"])
    time.sleep(0.5)
    fabric.call_vm(1, "detach", MAC)
    fabric.attach_vm(1, mac=MAC, ip=IP, managed=True)
    time.sleep(0.5)
    if not is_control:
        fabric.stop_node("reflector-2")
        fabric.start_node("reflector-2")
    require_condition(lambda: fabric.has_status("reflector-2", "serving"), "reflector-2 serves")
    require_condition(lambda: all(fabric.get_rack(MAC, name) is None for name in REFLECTORS), f"timeout of {MAC}", 15)

    fabric.drop_packets("mesh", ["reflector-2"], ["reflector-1"])
    fabric.drop_packets("sessions", ["reflector-2"], SWITCHES)
    time.sleep(4)
    fabric.restore_packets("link")
    fabric.wait_until_durable(1, MAC)
    fabric.require_rack("switch-3", 1)
    sequence = fabric.get_address(MAC)["sequence"]
    time.sleep(2)

    observer = Observer(fabric, "switch-3", 1)
    fabric.restore_packets("sessions")
    observer.poll_answers(4)
    observer.check_convergence()
    changes = fabric.call_api("reflector-2", "changes", {"vni": VNI, "mac": MAC})
    withdrawals = [change for change in changes if change.get("withdrawn_at") and change["sequence"] == sequence]
    fabric.check_true("no withdrawal of the later stay", not withdrawals, f"expected none, got {withdrawals}")


run_scenario(check_scenario)
