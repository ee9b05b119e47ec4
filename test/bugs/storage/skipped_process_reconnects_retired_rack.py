#!/usr/bin/env python3
"""S1, C21, O8: a replacement may reuse the ID of a retired rack, and the VMs of that rack stay withdrawn.

The process of racks 1 and 3 is down while rack 3 is retired and its VNI goes to another tenant. A new rack 3 of that process is applied
with --skip-unreachable. The machine then boots with the file that it had. A guest of the retired rack reaches the next tenant.

Cause: only the rack process enforces retired_racks, and 'config apply' gives the switches the link although it has skipped that process.
--control uses the ID 4.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.retirement import edit_inventory, retire_rack_3, start_with_rack_3
from harness.tap_guests import Guest


def check_product(fabric, is_control):
    racks, former_guest, former_mac = start_with_rack_3(fabric)
    retire_rack_3(fabric, former_guest.mac, former_mac)
    next_guest = Guest(2).attach_device(fabric, 2)
    racks[-1]["id"] = 4 if is_control else 3
    edit_inventory(fabric)
    fabric.run_evpn("config apply --skip-unreachable -i inventory.yaml")
    fabric.start_nodes("racks-1")
    require_condition(lambda: fabric.get_status("racks-1"), "racks-1 answers")
    time.sleep(5)
    counts = [sum(sender.can_reach(receiver) for _ in range(20)) for sender, receiver in ((former_guest, next_guest), (next_guest, former_guest))]
    fabric.check_equal("datagrams from the former tenant to the next, and back", counts, [0, 0])
    fabric.check_equal("rack of the VM without a device", fabric.get_rack(former_mac), None)


run_scenario(check_product)
