#!/usr/bin/env python3
"""A VM of 'vms' that was deleted in a rack process of 0e3c786 stays away when that crashes and starts with the new binary."""
from deployment import VNI, format_ip, format_mac, require_condition, run_scenario
from release import get_vm_state, install_binary, start_installed, start_mixed_fabric


def check_product(deployment, is_control):
    mac = format_mac(1)
    deployment.build_inventory({1: [1, 2], 2: [1, 2]})
    deployment.inventory["rack_processes"][0]["racks"][0]["vms"] = [{"vni": VNI, "mac": mac, "ip": format_ip(1)}]
    deployment.write_inventory()
    start_mixed_fabric(deployment, [] if is_control else ["racks-1"])
    deployment.detach_vm(1, mac)
    install_binary(deployment, deployment.binary, "racks-1")
    deployment.stop_nodes("racks-1")
    start_installed(deployment, "racks-1")
    require_condition(lambda: deployment.get_status("racks-1").get("serving"), "racks-1 serves")
    deployment.check_equal("state of the VM in rack 1", get_vm_state(deployment, 1, mac), None)


run_scenario(check_product)
