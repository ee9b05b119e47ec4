#!/usr/bin/env python3
"""H13, H20: a detach that has succeeded deletes the VM.

The destination's switch is cut off from the reflector. A migration's caller ends after the attach there, so the destination has the
VM and its device. 5 s later the VM is detached at the destination, the only rack that lists it. The source then opens the device,
sets it up and hosts the VM again, also after the heal.
Cause: migrationOwner.reviewOffer returns the VM at any age of the offer while the table names the source, also after it has seen
that another process had the device. --control omits the partition.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest
from harness.testbed import VNI


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(1)
    guests = {"managed": InterfaceGuest(fabric, 20, "vm20").attach_and_wait(1, managed=True), "unmanaged": InterfaceGuest(fabric, 21, "vm21").attach_and_wait(1)}
    if not is_control:
        fabric.set_drop_rules(["ip saddr 127.0.1.2 ip daddr 127.0.0.1", "ip saddr 127.0.0.1 ip daddr 127.0.1.2"])
    time.sleep(2)
    for guest in guests.values():
        offer = fabric.call_api("rack-1", "vm/migration/begin", {"rack": 1, "vni": VNI, "mac": guest.mac, "to_rack": 2})
        fabric.call_api("rack-2", "vm/attach", offer)
    time.sleep(5)
    for guest in guests.values():
        if fabric.get_vm_state(1, guest.mac) is not None or fabric.get_vm_state(2, guest.mac) is None:
            raise RuntimeError(f"expected {guest.mac} only in rack 2")
        fabric.run_vm_command("detach", 2, guest.mac)
    time.sleep(2)
    fabric.set_drop_rules([])
    fabric.wait_until_settled("switch-2")
    time.sleep(6)
    for kind, guest in guests.items():
        fabric.check_equal(f"states of the {kind} VM in racks 1 and 2", [fabric.get_vm_state(rack, guest.mac) for rack in (1, 2)], [None, None])
        fabric.check_equal(f"ping replies from the detached {kind} VM", client.count_ping_replies(guest.ip), 0)


run_scenario(check_product)
