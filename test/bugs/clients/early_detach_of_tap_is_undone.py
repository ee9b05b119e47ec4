#!/usr/bin/env python3
"""H13, H20: a detach that has succeeded deletes a --tap VM, also just after an interrupted migration.

The destination's switch is cut off from the reflector, and the caller ends after the attach there. The VM is detached at the
destination before the source has seen its device busy. A later migration of that device, with no attach, must still return.
--control omits the partition.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import wait_until
from harness.testbed import VNI


def begin_migration(fabric, guest):
    return fabric.call_api("rack-1", "vm/migration/begin", {"rack": 1, "vni": VNI, "mac": guest.mac, "to_rack": 2})


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    guests = {"managed": Guest(fabric, 20).attach_and_wait(1, managed=True), "unmanaged": Guest(fabric, 21).attach_and_wait(1)}
    if not is_control:
        fabric.set_drop_rules(["ip saddr 127.0.1.2 ip daddr 127.0.0.1", "ip saddr 127.0.0.1 ip daddr 127.0.1.2"])
    time.sleep(2)
    for guest in guests.values():
        fabric.call_api("rack-2", "vm/attach", begin_migration(fabric, guest))
        fabric.detach_vm(2, guest.mac)
    time.sleep(4)
    for kind, guest in guests.items():
        fabric.check_equal(f"states of the {kind} VM in racks 1 and 2", [fabric.get_vm_state(rack, guest.mac) for rack in (1, 2)], [None, None])
    guest = guests["managed"].attach_and_wait(1, managed=True)
    fabric.require_vm_state(1, guest.mac, "durable")
    fabric.check_true("the attach removes the alias", "alias" not in guest.run_command("ip link show eth0"))
    begin_migration(fabric, guest)
    fabric.check_true("the VM returns from a migration without an attach", wait_until(lambda: fabric.get_vm_state(1, guest.mac) == "durable", 10))


run_scenario(check_product)
