#!/usr/bin/env python3
"""O18, O20: 'config apply -i' removes an emptied rack, after the inventory has followed the migration of its VM."""
from harness.deployment import format_ip, require_condition, run_scenario
from harness.fabric import format_mac
from harness.testbed import VNI


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]})
    vm, racks = {"vni": VNI, "mac": format_mac(1), "ip": format_ip(1)}, deployment.inventory["rack_processes"][0]["racks"]
    racks.append({"id": 2, "switches": ["leaf-1", "leaf-2"], "vms": [vm]})
    deployment.write_inventory()
    deployment.start_fabric()
    require_condition(lambda: deployment.get_rack(vm["mac"]) == 2, "the VM is learned in rack 2")
    deployment.migrate_vm(vm["mac"], 2, 1)
    require_condition(lambda: deployment.get_rack(vm["mac"]) == 1, "the VM is learned in rack 1")

    racks.pop()
    if not is_control:
        racks[0]["vms"] = [vm]
    deployment.write_inventory()
    deployment.run_evpn("config apply -i inventory.yaml")
    links = deployment.call_api("racks-1", "links")
    deployment.check_equal("the racks of the process", sorted({link["rack"] for link in links}), [1])
    deployment.run_evpn("restart racks-1 -i inventory.yaml", 0)
    deployment.check_equal("the rack of the VM", deployment.get_rack(vm["mac"]), 1)
    deployment.check_equal("the exit status of 'config diff'", deployment.run_evpn("config diff -i inventory.yaml")[0], 0)


run_scenario(check_product)
