#!/usr/bin/env python3
"""S1, C21, O8: a replacement may reuse the ID of a retired rack, and the VMs of that rack stay withdrawn.

As readded_rack_reconnects_former_tenant.py, but the start that reuses the ID also removes a rack without VMs.

Cause: the rack process took that for the correction of a mistyped ID. --control uses the ID 5.
"""
from harness.deployment import require_condition, run_scenario
from harness.retirement import check_vms_stay_withdrawn, retire_rack_3, start_with_rack_3
from harness.tap_guests import Guest


def check_product(fabric, is_control):
    racks, former_guest, former_mac = start_with_rack_3(fabric, 4)
    retire_rack_3(fabric, former_guest.mac, former_mac)
    fabric.install_nodes("racks-1")
    fabric.start_nodes("racks-1")
    fabric.wait_until_settled()
    next_guest = Guest(2).attach_device(fabric, 2)
    racks[1:] = [{"id": 5 if is_control else 3, "switches": ["leaf-1"]}]
    fabric.write_inventory()
    fabric.install_nodes("racks-1")
    fabric.stop_nodes("racks-1")
    fabric.start_nodes("racks-1")
    require_condition(lambda: fabric.get_status("racks-1"), "racks-1 answers")
    check_vms_stay_withdrawn(fabric, former_guest, former_mac, next_guest)


run_scenario(check_product)
