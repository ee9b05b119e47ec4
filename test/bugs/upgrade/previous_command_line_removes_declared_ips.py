#!/usr/bin/env python3
"""A VM keeps --ips when the command line of 0.3 migrates it, or that command fails. --control uses the current command line."""
import contextlib

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.previous_release import use_previous_release


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    guest = Guest(fabric, 1)
    guest.attach_and_wait(1, managed=True, ips=[guest.ip])
    with contextlib.nullcontext() if is_control else use_previous_release(fabric):
        fabric.run_vm_command("migrate", 1, guest.mac, to_rack=2, must_succeed=False)
    fabric.check_equal("ips of the VM", [vm.get("ips") for rack in (1, 2) for vm in fabric.list_vms(rack)], [[guest.ip]])


run_scenario(check_product)
