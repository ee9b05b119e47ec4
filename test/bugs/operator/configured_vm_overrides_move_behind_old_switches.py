#!/usr/bin/env python3
"""B3, H12: the steps of restored_vm_overrides_move_behind_old_switches.py, with a VM of the inventory. --control upgrades the switches too."""
import time

from deployment import VNI, format_ip, format_mac, require_condition, run_scenario
from release import start_installed, start_mixed_fabric

MAC = format_mac(1)


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1], 2: [2]}, address_timeout="10s")
    deployment.inventory["rack_processes"][0]["racks"][0]["vms"] = [{"vni": VNI, "mac": MAC, "ip": format_ip(1)}]
    deployment.write_inventory()
    start_mixed_fabric(deployment, [] if is_control else ["leaf-1"])
    require_condition(lambda: deployment.get_rack(MAC) == 1, "rr-1 has the VM in rack 1")
    time.sleep(2)
    deployment.stop_nodes("racks-1")
    time.sleep(1)
    deployment.attach_vm(2, 1, managed=False)
    require_condition(lambda: deployment.get_rack(MAC) == 2, "rr-1 has the VM in rack 2")
    time.sleep(1)
    start_installed(deployment, "racks-1")
    time.sleep(10)
    racks = [change["rack"] for change in reversed(deployment.call_api("rr-1", "changes", {"vni": VNI, "mac": MAC}))]
    deployment.check_true("rack 1 does not follow rack 2", 1 not in racks[racks.index(2):], f"racks in the changes: {racks}")


run_scenario(check_product)
