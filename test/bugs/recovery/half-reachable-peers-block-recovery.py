#!/usr/bin/env python3
"""C30, C31: neither a reflector without TCP, nor a switch whose sessions fail at each large segment, stops a recovery.

A packet filter drops the TCP segments of reflector-3, and later those of over 800 bytes from switch-4. --control drops all their packets.
"""
from harness.blocked_recoveries import check_restart
from harness.fabric import format_ip, format_mac, run_scenario
from harness.system import wait_until

VM_COUNT = 150


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]}, reflector_count=3)
    fabric.start_nodes()
    for number in range(1, VM_COUNT + 1):
        fabric.attach_vm(2, vni=100 + number, mac=format_mac(number), ip=format_ip(number), managed=True)
    fabric.attach_durable_vm(1, 1, managed=True)

    reflector, protocol = fabric.get_ip("reflector-3"), "" if is_control else " ip protocol tcp"
    rules = [f"ip saddr {reflector}{protocol}", f"ip daddr {reflector}{protocol}"]
    fabric.set_drop_rules(rules)
    check_restart(fabric, "switch-1")
    check_restart(fabric, "reflector-1")

    # The sessions of switch-4 open, and stall at its first offer.
    switch = fabric.get_ip("switch-4")
    fabric.set_drop_rules(rules + [f"ip saddr {switch}" + ("" if is_control else " ip protocol tcp ip length > 800")])
    check_restart(fabric, "reflector-2")
    check_restart(fabric, "switch-2")
    fabric.attach_vm(1, vni=101, mac=format_mac(200), ip=format_ip(200), managed=True)
    wait_until(lambda: fabric.get_vm_state(1, format_mac(200), 101) == "durable", 8)
    fabric.check_equal("state of a new VM that needs a join", fabric.get_vm_state(1, format_mac(200), 101), "durable")


run_scenario(check_product)
