#!/usr/bin/env python3
"""S1, C21, O8: the VMs of a retired rack stay withdrawn.

The process racks-1, its switch leaf-1 and its reflector rr-2 are retired together, while rr-3, a reflector of leaf-2 only, is down too.
The VNI goes to a tenant in rack 2. All four boot with their old files. A guest of the retired rack and the next tenant exchange datagrams.

Cause: 'retire' permits an unreachable reflector whose old file still has the retired one as a peer. --control leaves rr-3 stopped.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.system import wait_until
from harness.tap_guests import Guest


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]}, 3, tombstone_retention="2s")
    fabric.inventory["rack_processes"][0]["racks"].append({"id": 3, "switches": ["leaf-1"]})
    for entry, names in zip(fabric.inventory["switches"], (["rr-1", "rr-2"], ["rr-1", "rr-3"])):
        entry["reflectors"] = names
    fabric.write_inventory()
    fabric.start_fabric()
    former_guest = Guest(1).attach_device(fabric, 3, "racks-1")
    require_condition(lambda: fabric.get_rack(former_guest.mac) == 3, "the guest is in rack 3")
    # With this VM on its disk, rr-2 lets leaf-1 flood to rack 2.
    fabric.attach_vm(2, 50)
    time.sleep(1.5)
    fabric.stop_nodes("leaf-1", "racks-1", "rr-2", "rr-3")
    time.sleep(2)
    for names in "rr-2 leaf-1 racks-1", "rr-2 rr-3 leaf-1 racks-1":
        fabric.run_evpn(f"retire {names} -i inventory.yaml")
        if "retired_racks" in fabric.read_file("inventory.yaml"):
            break
    require_condition(lambda: not fabric.get_rack(former_guest.mac), "the retirement has withdrawn the address")
    # Rack 2 hashes each flow to one of its links.
    next_guests = [Guest(number).attach_device(fabric, 2) for number in range(2, 8)]
    require_condition(lambda: all(fabric.get_rack(guest.mac) == 2 for guest in next_guests), "the next tenant is in rack 2")
    fabric.start_nodes("leaf-1", "racks-1", "rr-2", *([] if is_control else ["rr-3"]))
    started_at = time.monotonic()
    has_leak = wait_until(lambda: former_guest.can_reach(next_guests[0], is_broadcast=True)
                          or any(guest.can_reach(former_guest) or former_guest.can_reach(guest) for guest in next_guests), 48)
    fabric.check_true("no datagram passes between the tenants", not has_leak, f"after {time.monotonic() - started_at:.0f} s")


run_scenario(check_product)
