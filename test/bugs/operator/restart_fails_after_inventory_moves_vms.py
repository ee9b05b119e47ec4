#!/usr/bin/env python3
"""B3: 'restart' moves the VMs that the inventory lists in other rack processes. --control moves none."""
import time

from harness.deployment import format_ip, run_scenario
from harness.fabric import format_mac
from harness.testbed import VNI


def set_vms(deployment, racks):
    """racks maps the number of each VM to its rack."""
    for process in deployment.inventory["rack_processes"]:
        rack = process["racks"][0]
        rack["vms"] = [{"vni": VNI, "mac": format_mac(n), "ip": format_ip(n), "managed": n % 2 == 0} for n in racks if racks[n] == rack["id"]]
    deployment.write_inventory()


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]})
    racks = {number: 1 if number <= 6 else 2 for number in range(1, 13)}
    set_vms(deployment, racks)
    deployment.start_fabric()
    if not is_control:
        racks = {number: 3 - rack for number, rack in racks.items()}
        set_vms(deployment, racks)
    deployment.run_evpn("config apply -i inventory.yaml")
    status = deployment.run_evpn("restart racks-1 racks-2 --parallel 1 -i inventory.yaml --settle-timeout 20s")[0]
    deployment.check_equal("exit status of restart", status, 0)
    time.sleep(2)
    deployment.run_evpn("vm list -i inventory.yaml")
    deployment.check_equal("racks of the VMs", {number: deployment.get_rack(format_mac(number)) for number in racks}, racks)
    deployment.check_equal("exit status of duplicates", deployment.run_evpn("duplicates -i inventory.yaml")[0], 0)


run_scenario(check_product)
