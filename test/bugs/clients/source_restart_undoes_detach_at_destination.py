#!/usr/bin/env python3
"""H13, H20: a detach that has succeeded deletes the VM, also through a restart.

The destination's switch is cut off from the reflector. A migration's caller ends after the attach there. 8 s later the --tap VM is
detached at the destination, the only rack that lists it. The source's process restarts before the heal, opens the device and hosts the VM again.

Cause: migrationOwner (internal/agent/openmigration.go) keeps firstBusyAt and lastBusyAt only in memory. --control omits the restart.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.testbed import VNI


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    client, guest = Guest(fabric, 10).attach_and_wait(1), Guest(fabric, 20).attach_and_wait(1, managed=True)
    fabric.set_drop_rules(["ip saddr 127.0.1.2 ip daddr 127.0.0.1", "ip saddr 127.0.0.1 ip daddr 127.0.1.2"])
    time.sleep(2)
    offer = fabric.call_api("rack-1", "vm/migration/begin", {"rack": 1, "vni": VNI, "mac": guest.mac, "to_rack": 2})
    fabric.call_api("rack-2", "vm/attach", offer)
    time.sleep(8)
    if fabric.get_vm_state(1, guest.mac) is not None or fabric.get_vm_state(2, guest.mac) is None:
        raise RuntimeError(f"expected {guest.mac} only in rack 2")
    fabric.run_vm_command("detach", 2, guest.mac)
    time.sleep(2)
    if not is_control:
        fabric.restart_node("rack-1")
    time.sleep(5)
    fabric.set_drop_rules([])
    fabric.wait_until_settled("switch-2")
    time.sleep(6)
    fabric.check_equal("states of the VM in racks 1 and 2", [fabric.get_vm_state(rack, guest.mac) for rack in (1, 2)], [None, None])
    fabric.check_equal("ping replies from the detached VM", client.count_ping_replies(guest.ip), 0)
    fabric.check_equal("rack of the detached VM", fabric.get_rack(guest.mac), None)


run_scenario(check_product)
