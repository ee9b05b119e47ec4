#!/usr/bin/env python3
"""S1, C21, O8: a replacement may reuse the ID of a retired rack, and the VMs of that rack stay withdrawn.

The process of racks 1 and 3 is down while rack 3 is retired and its VNI goes to another tenant. A new rack 3 starts on another process,
and is later moved to the first with --skip-unreachable. That boots with its old file. A guest of the retired rack reaches the next tenant.

Cause: Rollout.checkReusedRacks (internal/ops/operator/apply_checks.go) accepted any rack that already had a link, also if the rollout
changes the address of that link. --control uses the ID 4.
"""
from harness.deployment import run_scenario
from harness.retirement import check_start_with_old_files, edit_inventory, retire_rack_3, start_with_rack_3
from harness.tap_guests import Guest


def check_product(fabric, is_control):
    racks, former_guest, former_mac = start_with_rack_3(fabric)
    retire_rack_3(fabric, former_guest.mac, former_mac)
    next_guest = Guest(2).attach_device(fabric, 2)
    racks[-1]["id"] = 4 if is_control else 3
    other_racks = fabric.inventory["rack_processes"][1]["racks"]
    for source, target in ((racks, other_racks), (other_racks, racks)):
        target.append(source.pop())
        edit_inventory(fabric)
        fabric.run_evpn("config apply --skip-unreachable -i inventory.yaml")
    check_start_with_old_files(fabric, ["racks-1"], former_guest, former_mac, next_guest)


run_scenario(check_product)
