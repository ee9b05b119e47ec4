#!/usr/bin/env python3
"""S1, C21, O8: the VMs of a retired rack stay withdrawn.

The process of racks 1 and 3, its switch and one reflector are down while rack 3 is retired and its VNI goes to another tenant. All three
boot with their old files. A guest of the retired rack reaches the next tenant.

Cause: only a reflector's file keeps a retired rack out, and the skipped reflector still permits rack 3 on that switch. The other reflector
takes its records. A refusal must change nothing, and the script then retires all three. --control leaves the reflector running.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.retirement import check_start_with_old_files, start_with_rack_3
from harness.tap_guests import Guest


def check_product(fabric, is_control):
    _, former_guest, former_mac = start_with_rack_3(fabric)
    stopped_names = ["leaf-1", "racks-1"] + ([] if is_control else ["rr-2"])
    fabric.stop_nodes(*stopped_names)
    time.sleep(2)
    fabric.run_evpn("retire --rack 3 -i inventory.yaml")
    if not is_control and "retired_racks" not in fabric.read_file("inventory.yaml"):
        fabric.check_equal("racks of the VMs after the refusal", [fabric.get_rack(former_guest.mac), fabric.get_rack(former_mac)], [3, 3])
        fabric.run_evpn("retire rr-2 leaf-1 racks-1 -i inventory.yaml")
    require_condition(lambda: not fabric.get_rack(former_guest.mac) and not fabric.get_rack(former_mac), "the retirement has withdrawn the addresses")
    next_guest = Guest(2).attach_device(fabric, 2)
    check_start_with_old_files(fabric, stopped_names, former_guest, former_mac, next_guest)


run_scenario(check_product)
