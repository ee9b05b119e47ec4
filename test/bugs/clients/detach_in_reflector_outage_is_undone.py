#!/usr/bin/env python3
"""H13, H20: a detach that has succeeded deletes the VM, also during an outage of the reflectors.

No reflector is in reach. A migration's caller ends after the attach at the destination. 12 s later the --tap VM is detached there, in
the only rack that lists it. Once the source's switch has a reflector again, the source opens the device and hosts the VM.

Cause: without an answer of a switch, migrationOwner.reviewOffer (internal/agent/openmigration.go) tries the device only once, so
lastBusyAt stays at firstBusyAt. --control cuts off only the destination's switch.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.testbed import VNI


def check_product(fabric, is_control):
    def cut_off_switches(*numbers):
        fabric.set_drop_rules([f"ip saddr {source} ip daddr {target}" for number in numbers
                               for source, target in ((f"127.0.1.{number}", "127.0.0.1"), ("127.0.0.1", f"127.0.1.{number}"))])

    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    client, guest = Guest(fabric, 10).attach_and_wait(1), Guest(fabric, 20).attach_and_wait(1, managed=True)
    cut_off_switches(*[2] if is_control else [1, 2])
    time.sleep(4)
    fabric.call_api("rack-2", "vm/attach", fabric.call_api("rack-1", "vm/migration/begin", {"rack": 1, "vni": VNI, "mac": guest.mac, "to_rack": 2}))
    time.sleep(12)
    if fabric.get_vm_state(1, guest.mac) is not None or fabric.get_vm_state(2, guest.mac) is None:
        raise RuntimeError(f"expected {guest.mac} only in rack 2")
    fabric.run_vm_command("detach", 2, guest.mac)
    time.sleep(2)
    for numbers in ([2], []):
        cut_off_switches(*numbers)
        fabric.wait_until_settled("switch-1" if numbers else "switch-2")
        time.sleep(3)
    fabric.check_equal("states of the VM in racks 1 and 2", [fabric.get_vm_state(rack, guest.mac) for rack in (1, 2)], [None, None])
    fabric.check_equal("ping replies from the detached VM", client.count_ping_replies(guest.ip), 0)
    fabric.check_equal("rack of the detached VM", fabric.get_rack(guest.mac), None)


run_scenario(check_product)
