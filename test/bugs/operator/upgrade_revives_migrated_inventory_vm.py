#!/usr/bin/env python3
"""B3: a VM of the inventory's 'vms' that migrates during the upgrade stays in its new rack when its old rack process is upgraded."""
import time

from deployment import VNI, format_ip, format_mac, require_condition, run_scenario
from release import get_vm_state, install_binary, start_mixed_fabric

SAMPLE_COUNT = 60


def check_product(deployment, is_control):
    mac = format_mac(1)
    deployment.build_inventory({1: [1, 2], 2: [3, 4]})
    deployment.inventory["rack_processes"][0]["racks"][0]["vms"] = [{"vni": VNI, "mac": mac, "ip": format_ip(1)}]
    deployment.write_inventory()
    start_mixed_fabric(deployment, [] if is_control else deployment.list_nodes())
    install_binary(deployment, deployment.binary, *deployment.list_nodes())
    restart = deployment.start_evpn("restart --all -i inventory.yaml")
    require_condition(lambda: deployment.get_status("rr-1").get("feature_level"), "rr-1 runs the binary under test")
    deployment.migrate_vm(mac, 1, 2)
    require_condition(lambda: deployment.get_rack(mac, "leaf-3") == 2, "leaf-3 has the VM in rack 2")
    output = restart.communicate()[0]
    deployment.check_true("restart --all exits 0", restart.returncode == 0, output)

    racks = []
    for _ in range(SAMPLE_COUNT):
        racks.append(deployment.get_rack(mac))
        time.sleep(0.1)
    deployment.check_equal(f"samples of {SAMPLE_COUNT} in which rr-1 has the VM in rack 1", racks.count(1), 0)
    deployment.check_equal("state of the VM in rack 1", get_vm_state(deployment, 1, mac), None)
    deployment.check_equal("exit status of duplicates", deployment.run_evpn("duplicates -i inventory.yaml")[0], 0)


run_scenario(check_product)
