#!/usr/bin/env python3
"""H10: 'evpn vm wait' exits 0 only if the address is in the VM's rack."""
import time

from harness.fabric import run_scenario
from harness.guests import InterfaceGuest

ADDRESS_TIMEOUT = 4


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]})
    for number in (1, 2):
        fabric.configs[f"switch-{number}"]["address_timeout"] = f"{ADDRESS_TIMEOUT}s"
    fabric.start_nodes()
    guest = InterfaceGuest(fabric, 20, "vm1").attach_and_wait(1)
    fabric.require_vm_state(1, guest.mac, "durable")
    if not is_control:
        guest.stop_guest()
    time.sleep(3 * ADDRESS_TIMEOUT)
    exit_status = fabric.run_vm_command("wait", 1, guest.mac, "--timeout", "1s", must_succeed=False).returncode
    rack = fabric.get_rack(guest.mac)
    fabric.check_equal(f"exit status of 'vm wait' while the reflector has rack {rack}", exit_status, 0 if rack == 1 else 1)


run_scenario(check_product)
