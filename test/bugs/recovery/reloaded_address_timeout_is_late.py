#!/usr/bin/env python3
"""A reloaded address_timeout applies to an address whose VM has already missed a probe (C33).

--control reloads it before the VM is detached.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition, wait_until

SWITCHES = ("switch-1", "switch-2")


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]})
    fabric.start_nodes()
    guest = Guest(fabric, 1).attach_and_wait(1)
    set_address_timeout(fabric, "1s" if is_control else "80s")
    time.sleep(1)
    guest.detach_from_rack(migration=True)
    if not is_control:
        require_condition(lambda: any(fabric.get_status(name)["detail"]["pending_addresses"] for name in SWITCHES), "a switch probes the VM", 25)
        time.sleep(1)
        set_address_timeout(fabric, "1s")
    wait_until(lambda: fabric.get_rack(guest.mac) is None, 3.25)
    fabric.check_equal("rack of the VM after 1.25 * address_timeout + 2 s", fabric.get_rack(guest.mac), None)


def set_address_timeout(fabric, timeout):
    for name in SWITCHES:
        fabric.configs[name]["address_timeout"] = timeout
        fabric.apply_config(name)


run_scenario(check_product)
