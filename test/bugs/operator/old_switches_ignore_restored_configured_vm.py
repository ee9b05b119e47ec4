#!/usr/bin/env python3
"""B4, H12: switches of 0e3c786 learn an unmanaged VM of vms again after an outage of its upgraded rack process.

--control deletes configured.stays during the outage.
"""
import glob
import os

from deployment import VNI, format_ip, format_mac, require_condition, run_scenario
from release import get_vm_state, start_installed, start_mixed_fabric, upgrade_by_signal, wait_and_check_equal


def check_product(deployment, is_control):
    mac = format_mac(1)
    deployment.build_inventory({1: [1, 2]}, address_timeout="10s")
    deployment.inventory["rack_processes"][0]["racks"][0]["vms"] = [{"vni": VNI, "mac": mac, "ip": format_ip(1)}]
    deployment.write_inventory()
    start_mixed_fabric(deployment, deployment.list_nodes())
    upgrade_by_signal(deployment, "racks-1")
    require_condition(lambda: deployment.get_status("racks-1") and get_vm_state(deployment, 1, mac) == "durable", "the VM is durable")
    deployment.stop_nodes("racks-1")
    require_condition(lambda: deployment.get_rack(mac) is None, "the address has timed out", 20)
    if is_control:
        for path in glob.glob(deployment.get_path("run", "racks-1", "*.vms", "configured.stays")):
            os.remove(path)
    start_installed(deployment, "racks-1")
    wait_and_check_equal(deployment, "rack of the VM at rr-1", lambda: deployment.get_rack(mac), 1, 25)


run_scenario(check_product)
