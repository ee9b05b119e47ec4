#!/usr/bin/env python3
"""S1, C21, O8: a replacement may reuse the ID of a retired rack, and the VMs of that rack stay withdrawn.

The process of racks 1 and 3 is down while rack 3 is retired, and returns with its rendered file. A guest of rack 3 still has its TAP
device. Its VNI goes to another tenant. When a new rack gets the ID 3, that guest exchanges datagrams with the next tenant, and a VM
without a device, which was started elsewhere and deleted, is live again.

Cause: restorer.adoptRecords (internal/agent/dormant.go) restores every record of the ID if one device remains. --control uses the ID 4.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.tap_guests import Guest
from harness.testbed import VNI


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]}, tombstone_retention="2s")
    racks = fabric.inventory["rack_processes"][0]["racks"]
    racks.append({"id": 3, "switches": ["leaf-1"]})
    fabric.write_inventory()
    fabric.start_fabric()
    former_guest = Guest(1).attach_device(fabric, 3, "racks-1")
    deleted_mac = fabric.call_api("racks-1", "vm/attach", {"rack": 3, "vni": VNI, "mac": "02:00:00:00:00:07", "ip": "10.1.0.7", "managed": True})["mac"]
    macs = [former_guest.mac, deleted_mac]
    require_condition(lambda: all(fabric.get_rack(mac) == 3 for mac in macs), "both VMs are in rack 3")
    fabric.stop_nodes("racks-1")
    time.sleep(2)
    fabric.run_evpn("retire --rack 3 -i inventory.yaml")
    require_condition(lambda: not any(fabric.get_rack(mac) for mac in macs), "the retirement has withdrawn the addresses")
    fabric.detach_vm(2, fabric.attach_vm(2, 7))
    fabric.install_nodes("racks-1")
    fabric.start_nodes("racks-1")
    fabric.wait_until_settled()
    fabric.run_evpn("config apply -i inventory.yaml", 0)
    require_condition(lambda: not any(fabric.call_api("rr-1", "address", {"vni": VNI, "mac": mac}) for mac in macs), "the tombstones are collected", 40)
    next_guest = Guest(2).attach_device(fabric, 2)

    racks[-1]["id"] = 4 if is_control else 3
    fabric.write_inventory()
    fabric.run_evpn("config apply -i inventory.yaml", 0)
    fabric.wait_until_settled()
    time.sleep(5)
    counts = [sum(sender.can_reach(receiver) for _ in range(20)) for sender, receiver in ((former_guest, next_guest), (next_guest, former_guest))]
    fabric.check_equal("datagrams from the former tenant to the next, and back", counts, [0, 0])
    fabric.check_equal("rack of the deleted VM", fabric.get_rack(deleted_mac), None)


run_scenario(check_product)
