#!/usr/bin/env python3
"""B3, C14, C16: a move directly after a canceled migration outranks the source, whose detach then withdraws nothing.

The orchestrator cancels a migration to rack 2, attaches the VM in rack 3 under a higher sequence, and then deletes the source's port.
--control waits 0.2 s after the cancellation.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest
from harness.testbed import VNI


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(3)
    for number, has_ip in (20, False), (21, True):
        source, canceled, destination = (InterfaceGuest(fabric, number, f"{role}{number}") for role in ("source", "canceled", "target"))
        name, settings = {"vni": VNI, "mac": source.mac}, {"managed": True, **({"ip": source.ip} if has_ip else {})}
        source.attach_to(1, sequence="1", **settings)
        fabric.require_vm_state(1, source.mac, "durable")
        fabric.run_vm_command("prepare", 1, source.mac, "--to-interface", canceled.interface, to_rack=2)
        source.stop_guest()
        fabric.call_api("rack-2", "vm/detach", {"rack": 2, **name})
        fabric.call_api("rack-1", "vm/activate", {"rack": 1, **name})
        time.sleep(0.2 if is_control else 0.01)
        destination.attach_to(3, sequence="3", **settings)
        time.sleep(2)
        fabric.check_equal(f"states of {source.mac} in racks 1 and 3", [fabric.get_vm_state(rack, source.mac) for rack in (1, 3)], ["superseded", "durable"])
        fabric.check_equal("rack of the address", fabric.get_rack(source.mac), 3)
        source.detach_from_rack()
        time.sleep(1)
        fabric.check_equal("rack of the address after the source's detach", fabric.get_rack(source.mac), 3)
        fabric.check_equal("replies to 10 pings", client.count_ping_replies(source.ip), 10)


run_scenario(check_product)
