#!/usr/bin/env python3
"""C30, C31, C13: one switch with an outdated file does not stop the recovery of the other nodes.

Rack 4 is removed from the reflectors while switch-5 is down. switch-5 then starts with its old file, and the
reflectors refuse it. --control leaves switch-5 down.
"""
import time

from harness.blocked_recoveries import check_restart
from harness.fabric import format_ip, format_mac, run_scenario
from harness.system import wait_until

REFLECTORS = ("reflector-1", "reflector-2")


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [4, 5], 4: [5]}, reflector_count=2)
    fabric.start_nodes()
    mac = fabric.attach_durable_vm(1, 1, managed=True)

    fabric.stop_node("switch-5")
    fabric.stop_node("rack-4")
    time.sleep(0.5)
    for name in REFLECTORS:
        fabric.configs[name]["switches"][-1]["racks"] = [3]
        fabric.apply_config(name)
    if not is_control:
        fabric.start_node("switch-5")
    time.sleep(1)

    check_restart(fabric, "reflector-1")
    check_restart(fabric, "switch-1")
    check_restart(fabric, "reflector-2")

    # The switches of rack 2 must join the tenant segment for this move.
    fabric.attach_vm(**{**fabric.detach_vm(1, mac, migration=True), "rack": 2})
    fabric.attach_vm(1, mac=format_mac(2), ip=format_ip(2), managed=True)
    wait_until(lambda: fabric.get_rack(mac, "switch-3") == 2 and fabric.get_vm_state(1, format_mac(2)) == "durable", 8)
    fabric.check_equal("rack of the moved VM on switch-3", fabric.get_rack(mac, "switch-3"), 2)
    fabric.check_equal("state of a new VM", fabric.get_vm_state(1, format_mac(2)), "durable")


run_scenario(check_product)
