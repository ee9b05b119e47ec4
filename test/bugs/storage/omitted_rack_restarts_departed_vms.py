#!/usr/bin/env python3
"""H26, B3: an entry of vms that was detached or has migrated stays away, and an older location never overrides a newer one.

One entry of rack 3 is detached, and another migrates to rack 2. The process starts once with a file that omits rack 3, and then with the
right one. The deleted VM is live again, and the other loses its address to the rack that it has left.

Cause: resolveDormantRecords (internal/agent/dormant.go) archives the records of departures too, so importConfiguredVMs begins a new
location epoch for each entry. --control keeps the rack in the file.
"""
import time

from harness.fabric import format_ip, format_mac, run_scenario
from harness.system import require_condition
from harness.testbed import VNI


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [1]})
    omitted_rack = fabric.configs.pop("rack-3")["racks"][0]
    omitted_rack["vms"] = [{"vni": VNI, "mac": format_mac(number), "ip": format_ip(number), "managed": True} for number in (1, 2)]
    racks = fabric.configs["rack-1"]["racks"]
    racks.append(omitted_rack)
    for link in fabric.configs["switch-1"]["links"]:
        link["address"] = fabric.configs["rack-1"]["listen"]
    fabric.start_nodes()
    deleted_mac, moved_mac = format_mac(1), format_mac(2)
    require_condition(lambda: fabric.get_rack(deleted_mac) == fabric.get_rack(moved_mac) == 3, "both VMs are in rack 3")
    fabric.call_api("rack-1", "vm/detach", {"rack": 3, "vni": VNI, "mac": deleted_mac})
    request = {"rack": 3, "vni": VNI, "mac": moved_mac, "to_rack": 2}
    fabric.call_api("rack-2", "vm/attach", fabric.call_api("rack-1", "vm/migration/begin", request))
    fabric.call_api("rack-1", "vm/migration/commit", request)
    fabric.require_vm_state(2, moved_mac, "durable")
    require_condition(lambda: fabric.get_rack(deleted_mac) is None, "the deleted VM is withdrawn")
    for file_racks in (racks if is_control else racks[:1], racks):
        fabric.configs["rack-1"]["racks"] = file_racks
        fabric.restart_node("rack-1")
        time.sleep(2)
    time.sleep(5)
    fabric.check_equal("rack of the deleted VM", fabric.get_rack(deleted_mac), None)
    fabric.check_equal("rack of the migrated VM, and its state in rack 2", [fabric.get_rack(moved_mac), fabric.get_vm_state(2, moved_mac)], [2, "durable"])


run_scenario(check_product)
