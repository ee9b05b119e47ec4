#!/usr/bin/env python3
"""C40, B4, CHANGELOG.md: an expired rack does not return with the restart of every reflector and switch.

Rack 1 has two switches. It fails and expires, and one of them is then stopped. Every other reflector and switch restarts with its disk,
switch-3 6 s after the others. The address is live again on every node, and cannot expire while that switch is stopped.

Cause: ListExpiredAttachments (internal/edge/paths/expiry.go) omitted a switch's own mark, and a switch took none from its log. So switch-2
could announce its link without one. That record is the rack's latest, and outranks the marks of switch-3. --control starts all together.
"""
import time

from harness.recovery import MAC, REFLECTORS, REMOTE_IP, REMOTE_MAC, run_scenario
from harness.system import require_condition

ADDRESS_TIMEOUT_SECONDS = 2


def check_product(fabric, is_control):
    observers = [*REFLECTORS, "switch-3"]
    fabric.build_configs({1: [1, 2], 2: [3]}, 2, {"address_timeout": f"{ADDRESS_TIMEOUT_SECONDS}s"})
    # With equal timeouts, switch-2 is the first to mark its link in about half of the runs.
    fabric.configs["switch-1"]["address_timeout"] = f"{2 * ADDRESS_TIMEOUT_SECONDS}s"
    fabric.start_nodes()
    fabric.attach_durably(2, REMOTE_MAC, REMOTE_IP, managed=True)
    fabric.attach_durably(1, managed=True)
    fabric.require_rack("switch-3", 1)
    fabric.stop_node("rack-1")
    require_condition(lambda: all(fabric.get_rack(MAC, name) is None for name in observers), f"timeout of {MAC}", 20)
    time.sleep(1)
    fabric.stop_nodes("switch-1", "switch-2", *observers)
    fabric.start_without_waiting("switch-2", *REFLECTORS)
    time.sleep(0 if is_control else 6)
    fabric.start_without_waiting("switch-3")
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in observers), "the restarted nodes serve", 20)
    time.sleep(10 * ADDRESS_TIMEOUT_SECONDS)
    for name in observers:
        fabric.check_equal(f"rack of {MAC} on {name}, 10 address timeouts after the restart", fabric.get_rack(MAC, name), None)


run_scenario(check_product)
