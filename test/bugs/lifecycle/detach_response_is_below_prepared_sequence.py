#!/usr/bin/env python3
"""H7: the response of a detach for a migration activates a port that was prepared under any higher sequence number.

A late repetition of an earlier attach does not. --control prepares the port under the source's number plus 1.
"""
import contextlib
import time

from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(3)
    sequence = time.time_ns()
    source, destination = InterfaceGuest(fabric, 20, "vm1"), InterfaceGuest(fabric, 20, "vm2")
    source.attach_and_wait(1, managed=True, sequence=str(sequence))
    destination.attach_to(2, ip=source.ip, managed=True, inactive=True, sequence=str(sequence + 1 if is_control else time.time_ns()))
    fabric.call_api("rack-1", "vm/prepare", {"rack": 1, "vni": 100, "mac": source.mac, "to_rack": 2})
    time.sleep(0.5)
    with contextlib.suppress(RuntimeError):
        destination.attach_to(2, ip=source.ip, managed=True, migration=True, sequence=str(sequence - 1))
    fabric.check_equal("state of the destination after a late attach", fabric.get_vm_state(2, source.mac), "inactive")

    source.stop_guest()
    try:
        fabric.attach_vm(**{**source.detach_from_rack(migration=True), "rack": 2, "interface": "vm2"})
    except RuntimeError as error:
        print(error)
    time.sleep(1.5)
    fabric.check_equal("state of the destination", fabric.get_vm_state(2, source.mac), "durable")
    fabric.check_equal("replies to 10 pings", client.count_ping_replies(source.ip), 10)


run_scenario(check_product)
