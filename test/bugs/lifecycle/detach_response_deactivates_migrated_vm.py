#!/usr/bin/env python3
"""H12, H13: the response of a detach for a migration, attached at the destination, leaves the VM active there.

The guest has already announced itself at the destination, so the source is superseded. --control detaches before that.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(3)
    source, destination = InterfaceGuest(fabric, 20, "vm1").attach_and_wait(1, managed=True), InterfaceGuest(fabric, 20, "vm2")
    fabric.run_vm_command("prepare", 1, source.mac, "--to-interface", "vm2", to_rack=2)
    source.stop_guest()
    if not is_control:
        destination.send_rarp()
        fabric.require_vm_state(1, source.mac, "superseded")
    fabric.attach_vm(**{**source.detach_from_rack(migration=True), "rack": 2, "interface": "vm2"})
    time.sleep(1.5)
    fabric.check_equal("state of the destination", fabric.get_vm_state(2, source.mac), "durable")
    fabric.check_equal("replies to 10 pings", client.count_ping_replies(source.ip), 10)


run_scenario(check_product)
