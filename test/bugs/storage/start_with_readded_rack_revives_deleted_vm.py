#!/usr/bin/env python3
"""C21, O8: a replacement may reuse the ID of a retired rack, and a deleted VM stays deleted.

As readded_rack_revives_deleted_vm.py, but the process gets the new rack as in docs/incidents.md, Add replacements: its file is
installed, it is started, and 'config apply' follows. The deleted VM is then live on every node again, for good.

Cause: omitDormantRecords (internal/agent/dormant.go) keeps the records of a retired rack for ever, and only a reload deletes them.
--control gives the new rack the ID 4.
"""
import signal
import time

from harness.deployment import require_condition, run_scenario
from harness.fabric import format_mac
from harness.testbed import VNI


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]}, tombstone_retention="2s")
    racks = fabric.inventory["rack_processes"][0]["racks"]
    racks.append({"id": 3, "switches": ["leaf-1"]})
    fabric.write_inventory()
    fabric.start_fabric()
    mac = format_mac(1)
    fabric.run_evpn(f"vm attach -i inventory.yaml --rack 3 --vni {VNI} --mac {mac} --ip 10.1.0.1 --managed", 0, True)
    fabric.stop_nodes("racks-1")
    time.sleep(2)
    fabric.run_evpn("retire --rack 3 -i inventory.yaml")
    require_condition(lambda: fabric.get_rack(mac) is None, "the retirement has withdrawn the address")
    fabric.attach_vm(2, 1)
    fabric.detach_vm(2, mac)
    fabric.install_nodes("racks-1")
    fabric.start_nodes("racks-1")
    fabric.wait_until_settled()
    fabric.run_evpn("config apply -i inventory.yaml", 0)
    require_condition(lambda: not fabric.call_api("rr-1", "address", {"vni": VNI, "mac": mac}), "the tombstone is collected", 30)

    racks[-1]["id"] = 4 if is_control else 3
    fabric.write_inventory()
    fabric.install_nodes("racks-1")
    fabric.stop_nodes("racks-1", signal_number=signal.SIGTERM)
    fabric.start_nodes("racks-1")
    require_condition(lambda: fabric.get_status("racks-1"), "racks-1 answers")
    fabric.run_evpn("config apply -i inventory.yaml", 0)
    fabric.wait_until_settled()
    time.sleep(5)
    fabric.check_equal("VMs of the new rack", [vm["mac"] for vm in fabric.call_api("racks-1", "vm/list") or []], [])
    for name in fabric.list_nodes("reflectors"):
        fabric.check_equal(f"rack of the deleted VM on {name}", fabric.get_rack(mac, name), None)


run_scenario(check_product)
