#!/usr/bin/env python3
"""H13, C32: a detach withdraws a managed VM whose canceled migration was to the other side of a partition.

--control heals the partition before the detach.
"""
import time

from harness.recovery import IP, MAC, REFLECTORS, run_scenario
from harness.system import require_condition

SITES = (["reflector-1", "switch-1", "switch-4"], ["reflector-2", "switch-2", "switch-3"])
OBSERVATION_SECONDS = 15


def check_scenario(fabric, is_control):
    fabric.start_default_topology(importing_racks=(1, 2, 3))
    fabric.attach_durably(1, managed=True, sequence="10")
    fabric.attach_vm(2, mac=MAC, ip=IP, managed=True, inactive=True, sequence="11")
    fabric.call_vm(1, "prepare", MAC, to_rack=2)
    fabric.drop_packets("sites", *SITES)
    fabric.call_vm(2, "activate", MAC)
    fabric.wait_until_durable(2, MAC)
    fabric.call_vm(2, "detach", MAC, migration=True)
    fabric.call_vm(1, "activate", MAC)
    fabric.wait_until_durable(1, MAC)
    if is_control:
        fabric.end_faults()
        fabric.wait_until_settled(*fabric.configs)
    fabric.call_vm(1, "detach", MAC)
    require_condition(lambda: fabric.get_rack(MAC) is None, f"reflector-1 withdraws {MAC}")
    time.sleep(1)
    fabric.end_faults()

    time.sleep(OBSERVATION_SECONDS)
    racks = {name: fabric.get_rack(MAC, name) for name in [*REFLECTORS, "switch-1", "switch-3"]}
    fabric.check_true(f"no node has {MAC}", set(racks.values()) == {None}, f"expected no rack, got {racks}")


run_scenario(check_scenario)
