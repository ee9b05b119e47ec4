#!/usr/bin/env python3
"""B3: a VM of the inventory that has left with 'vm migrate -i' stays away after its prepared return was canceled.

racks-1 runs 0e3c786, and then starts as the binary under test without 'evpn restart'. --control prepares no return.
"""
import time

from deployment import VNI, format_ip, format_mac, require_condition, run_scenario
from release import get_vm_state, start_mixed_fabric, upgrade_by_signal


def check_product(deployment, is_control):
    mac = format_mac(1)
    deployment.build_inventory({1: [1, 2], 2: [3, 4]})
    deployment.inventory["rack_processes"][0]["racks"][0]["vms"] = [{"vni": VNI, "mac": mac, "ip": format_ip(1)}]
    deployment.write_inventory()
    start_mixed_fabric(deployment, ["racks-1"])
    require_condition(lambda: deployment.get_rack(mac) == 1, "rr-1 has the VM in rack 1")
    deployment.migrate_vm(mac, 1, 2)
    if not is_control:
        for command in ("prepare --rack 2 --to-rack 1", "detach --rack 1", "activate --rack 2"):
            deployment.run_evpn(f"vm {command} -i inventory.yaml --vni {VNI} --mac {mac}", 0)
    upgrade_by_signal(deployment, "racks-1")
    require_condition(lambda: deployment.get_status("racks-1").get("serving"), "racks-1 serves")
    time.sleep(3)
    deployment.check_equal("state of the VM in rack 1", get_vm_state(deployment, 1, mac), None)
    deployment.check_equal("exit status of duplicates", deployment.run_evpn("duplicates -i inventory.yaml")[0], 0)


run_scenario(check_product)
