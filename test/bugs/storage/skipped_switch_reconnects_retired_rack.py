#!/usr/bin/env python3
"""S1, C21, O8: a replacement may reuse the ID of a retired rack, and the VMs of that rack stay withdrawn.

The process of racks 1 and 3 and its switch are down while rack 3 is retired and its VNI goes to another tenant. A new rack 3 on another
process, with links to that switch and a working one, is applied with --skip-unreachable. Both nodes boot with their old files.
A guest of the retired rack reaches the next tenant.

Cause: Rollout.checkReusedRacks (internal/ops/operator/apply_checks.go) tested only the new rack's process. The reflectors permitted
rack 3 on the skipped switch, whose link with that ID still leads to the former process. --control uses the ID 4.
"""
from harness.deployment import run_scenario
from harness.retirement import check_start_with_old_files, edit_inventory, retire_rack_3, start_with_rack_3
from harness.tap_guests import Guest


def check_product(fabric, is_control):
    racks, former_guest, former_mac = start_with_rack_3(fabric)
    fabric.stop_nodes("leaf-1")
    retire_rack_3(fabric, former_guest.mac, former_mac)
    next_guest = Guest(2).attach_device(fabric, 2)
    racks.pop()
    fabric.inventory["rack_processes"][1]["racks"].append({"id": 4 if is_control else 3, "switches": ["leaf-1", "leaf-2"]})
    edit_inventory(fabric)
    fabric.run_evpn("config apply --skip-unreachable -i inventory.yaml")
    check_start_with_old_files(fabric, ["leaf-1", "racks-1"], former_guest, former_mac, next_guest)


run_scenario(check_product)
