#!/usr/bin/env python3
"""S1, C21, O8: a replacement may reuse the ID of a retired rack, and the VMs of that rack stay withdrawn.

The process of racks 1 and 3 is down while rack 3 is retired and its VNI goes to another tenant. It returns with its name and disk,
another listen, and a new rack with the ID 3. The inventory still has the retirement. A guest of the retired rack exchanges datagrams
with the next tenant.

Cause: Inventory.indexRetiredRacks (internal/ops/deploy/retired.go) finds the process by listen, whereas its data_dir follows its name.
--control keeps listen.
"""
from harness.deployment import require_condition, run_scenario
from harness.retirement import check_vms_stay_withdrawn, edit_inventory, retire_rack_3, start_with_rack_3
from harness.tap_guests import Guest


def check_product(fabric, is_control):
    _, former_guest, former_mac = start_with_rack_3(fabric)
    retire_rack_3(fabric, former_guest.mac, former_mac)
    next_guest = Guest(2).attach_device(fabric, 2)
    if not is_control:
        fabric.inventory["rack_processes"][0]["listen"] = "127.0.12.1:1910"
    edit_inventory(fabric)
    fabric.install_nodes("racks-1")
    fabric.start_nodes("racks-1")
    require_condition(lambda: fabric.get_status("racks-1"), "racks-1 answers")
    check_vms_stay_withdrawn(fabric, former_guest, former_mac, next_guest)


run_scenario(check_product)
