#!/usr/bin/env python3
"""H7: a late repetition of an earlier attach leaves a prepared port inactive, also if its switches have a partial table.

--control keeps `import: local`, so the switches of the destination hold the VM's record without a lookup.
"""
import contextlib
import time

from harness.fabric import run_scenario
from harness.guests import InterfaceGuest


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.update_configs("switch", lookup_threshold=1, **({} if is_control else {"import": "on_demand"}))
    fabric.start_nodes()
    for number in range(1, 4):
        fabric.attach_durable_vm(1, number, managed=True)
    sequence = time.time_ns()
    source, destination = InterfaceGuest(fabric, 20, "vm1"), InterfaceGuest(fabric, 20, "vm2")
    source.attach_and_wait(1, managed=True, sequence=str(sequence))
    destination.attach_to(2, ip=source.ip, managed=True, inactive=True, sequence=str(time.time_ns()))
    fabric.call_api("rack-1", "vm/prepare", {"rack": 1, "vni": 100, "mac": source.mac, "to_rack": 2})
    time.sleep(0.5)
    with contextlib.suppress(RuntimeError):
        destination.attach_to(2, ip=source.ip, managed=True, migration=True, sequence=str(sequence - 1))
    fabric.check_equal("state of the destination after a late attach", fabric.get_vm_state(2, source.mac), "inactive")
    time.sleep(0.5)
    fabric.check_equal("rack of the VM", fabric.get_rack(source.mac), 1)


run_scenario(check_product)
