#!/usr/bin/env python3
"""C34: the tombstone of a managed VM is collected whatever permitted `sequence` the orchestrator has used.

The sequence is 2^62, which vm/attach accepts. --control uses 100.
"""
from harness.fabric import run_scenario
from harness.system import require_condition, wait_until

COLLECTION_TIMEOUT_SECONDS = 20


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, reflector_count=2)
    fabric.update_configs("reflector", tombstone_retention="2s")
    fabric.update_configs("switch", segment_hold_down="1s")
    fabric.start_nodes()
    mac = fabric.attach_durable_vm(1, 1, managed=True, sequence=str(100 if is_control else 1 << 62))
    fabric.detach_vm(1, mac)
    require_condition(lambda: fabric.get_rack(mac) is None, f"{mac} is withdrawn")
    names = ("reflector-1", "reflector-2", "switch-1", "switch-2")
    wait_until(lambda: not any(fabric.get_address(mac, name) for name in names), COLLECTION_TIMEOUT_SECONDS, 0.1)
    fabric.check_equal("nodes that keep the tombstone", [name for name in names if fabric.get_address(mac, name)], [])


run_scenario(check_product)
