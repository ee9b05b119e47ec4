#!/usr/bin/env python3
"""The address of an expired rack does not return when the reflector restarts after the rack's switch has stopped.

--control leaves that switch running.
"""
import time

from harness.recovery import MAC, REMOTE_IP, REMOTE_MAC, run_scenario
from harness.system import require_condition

ADDRESS_TIMEOUT_SECONDS = 2


def check_scenario(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]}, 1, {"address_timeout": f"{ADDRESS_TIMEOUT_SECONDS}s"})
    fabric.start_nodes()
    fabric.attach_durably(2, REMOTE_MAC, REMOTE_IP, managed=True)
    fabric.attach_durably(1, managed=True)
    fabric.require_rack("switch-2", 1)

    fabric.stop_node("rack-1")
    require_condition(lambda: all(fabric.get_rack(MAC, name) is None for name in ("reflector-1", "switch-2")), f"timeout of {MAC}", 20)
    # A tombstone would be committed in this time.
    time.sleep(1)
    if not is_control:
        fabric.stop_node("switch-1")
    for name in ("reflector-1", "switch-2"):
        fabric.stop_node(name)
        fabric.start_node(name)
        require_condition(lambda: fabric.has_status(name, "serving"), f"{name} serves", 20)
        time.sleep(3 * ADDRESS_TIMEOUT_SECONDS)
        rack = fabric.get_rack(MAC, name)
        fabric.check_true(f"rack of {MAC} on {name}, 3 address timeouts after its restart", rack is None, f"expected None, got {rack}")


run_scenario(check_scenario)
