#!/usr/bin/env python3
"""C14, C16: with an orchestrator that numbers a VM's locations 1, 2, 3, no older rack deletes or overrides a newer location."""
import time

from harness.fabric import run_scenario
from harness.guests import InterfaceGuest
from harness.system import run_command


def attach_guest(fabric, rack, sequence):
    guest = InterfaceGuest(fabric, 20, f"vm{rack}")
    guest.attach_to(rack, managed=True, sequence=str(sequence))
    return guest


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    # The trigger: consecutive numbers.
    step = 10 if is_control else 1
    first = attach_guest(fabric, 1, step)
    fabric.require_vm_state(1, first.mac, "durable")
    run_command("ip link del dev vm1")
    fabric.require_vm_state(1, first.mac, "failed")
    second = attach_guest(fabric, 2, 2 * step)
    fabric.require_vm_state(2, second.mac, "durable")

    first.detach_from_rack()
    time.sleep(1.5)
    changes = fabric.call_api("reflector-1", "changes", {"vni": 100, "mac": first.mac})
    fabric.check_equal("withdrawals that replaced the location in rack 2", sum(bool(change.get("withdrawn_at")) for change in changes), 0)

    second.stop_guest()
    third = attach_guest(fabric, 3, 3 * step)
    time.sleep(5)
    fabric.check_equal("rack of the address 5 s after the attach in rack 3", fabric.get_rack(third.mac), 3)
    fabric.check_equal("state in rack 3", fabric.get_vm_state(3, third.mac), "durable")


run_scenario(check_product)
