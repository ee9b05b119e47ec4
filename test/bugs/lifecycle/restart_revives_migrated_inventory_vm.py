#!/usr/bin/env python3
"""B3, H12: after 'evpn restart' of a rack process, a VM of the inventory that has migrated keeps its new location."""
import time

from harness.deployment import format_ip, require_condition, run_scenario
from harness.fabric import format_mac
from harness.testbed import VNI

SAMPLE_COUNT = 100


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]})
    vms = [{"vni": VNI, "mac": format_mac(number), "ip": format_ip(number), "managed": number == 1} for number in (1, 2)]
    if not is_control:
        deployment.inventory["rack_processes"][0]["racks"][0]["vms"] = vms
        deployment.write_inventory()
    deployment.start_fabric()
    for number, vm in enumerate(vms, 1):
        if is_control:
            deployment.attach_vm(1, number, managed=vm["managed"])
        if deployment.run_evpn(f"vm migrate -i inventory.yaml --vni {VNI} --mac {vm['mac']} --rack 1 --to-rack 2")[0] != 0:
            deployment.check_equal("rack of a VM whose migration was refused", deployment.get_rack(vm["mac"]), 1)
            return
        require_condition(lambda: deployment.get_rack(vm["mac"]) == 2, f"{vm['mac']} is in rack 2")
    time.sleep(1)
    deployment.run_evpn("restart racks-1 -i inventory.yaml --settle-timeout 10s")
    stale_count = 0
    for _ in range(SAMPLE_COUNT):
        stale_count += any(deployment.get_rack(vm["mac"], "leaf-3") != 2 for vm in vms)
        time.sleep(0.1)
    deployment.check_equal(f"samples of {SAMPLE_COUNT} with a VM in its old rack", stale_count, 0)
    deployment.check_equal("exit status of 'evpn duplicates'", deployment.run_evpn("duplicates -i inventory.yaml")[0], 0)


run_scenario(check_product)
