#!/usr/bin/env python3
"""C16, B3, B4: detaching a failed VM at its old rack does not withdraw its newer location.

The VM has sequence 100 in rack 1, and its device disappears. It is started in rack 2 with sequence 101, and then
detached in rack 1. --control starts it with sequence 102.
"""
import time

from harness.fabric import format_mac, run_scenario
from harness.system import require_condition, run_command


def restart_vm_in_rack_2(fabric, number):
    mac = format_mac(number)
    fabric.create_silent_tap(f"old{number}", mac)
    fabric.attach_durable_vm(1, number, managed=True, sequence="100", tap=f"old{number}")
    run_command(f"ip link del old{number}")
    require_condition(lambda: fabric.get_vm_state(1, mac) == "failed", f"{mac} has failed in rack 1")
    fabric.create_silent_tap(f"new{number}", mac)
    return fabric.attach_durable_vm(2, number, managed=True, sequence="102" if fabric.is_control else "101", tap=f"new{number}")


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]}, reflector_count=2)
    fabric.start_nodes()

    mac = restart_vm_in_rack_2(fabric, 1)
    time.sleep(2)
    fabric.detach_vm(1, mac)
    time.sleep(1)
    changes = fabric.list_changes(mac)
    fabric.check_true("without a fault, no tombstone replaces the new location", not any(is_withdrawn for _, _, is_withdrawn in changes),
                      f"(sequence, rack, is_withdrawn): {changes}")

    # Switches without reflectors cannot advertise the VM again, so the tombstone stays.
    mac = restart_vm_in_rack_2(fabric, 2)
    switches = "{" + ",".join(fabric.get_ip(name) for name in ("switch-3", "switch-4")) + "}"
    fabric.set_drop_rules([f"ip saddr {switches} ip daddr 127.0.0.0/24", f"ip saddr 127.0.0.0/24 ip daddr {switches}"])
    time.sleep(2)
    fabric.detach_vm(1, mac)
    time.sleep(3)
    for name in ("reflector-1", "switch-1"):
        fabric.check_equal(f"rack on {name} while the switches of rack 2 have no reflector", fabric.get_rack(mac, name), 2)


run_scenario(check_product)
