#!/usr/bin/env python3
"""A vm migrate --name that was interrupted after its first step can be repeated.

The VM has no device, so it never returns by itself. --control leaves out the interrupted migration.
"""
from harness.deployment import run_scenario


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    vm = {"rack": 1, "vni": 100, "mac": "02:00:00:00:01:0a"}
    fabric.call_api("racks-1", "vm/attach", {**vm, "ip": "192.168.0.10", "name": "web"})
    if not is_control:
        fabric.call_api("racks-1", "vm/migration/begin", {**vm, "to_rack": 2})
    status, _ = fabric.run_evpn("vm migrate -i inventory.yaml --rack 1 --name db --to-rack 2")
    fabric.check_equal("the command fails with another name", status != 0, True)
    status, _ = fabric.run_evpn("vm migrate -i inventory.yaml --rack 1 --name web --to-rack 2")
    fabric.check_equal("exit status of the repetition", status, 0)
    fabric.check_equal("names in racks 1 and 2", [[vm["name"] for vm in fabric.call_api(name, "vm/list")] for name in ("racks-1", "racks-2")], [[], ["web"]])


run_scenario(check_product)
