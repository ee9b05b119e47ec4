#!/usr/bin/env python3
"""H13, O14: 'evpn restart' loses no confirmed detach when it upgrades a rack process whose links are down.

The command may restart that process, skip it or fail. --control omits the restart.
"""
from deployment import require_condition, run_command, run_scenario
from release import install_binary, start_mixed_fabric, wait_and_check_equal


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1], 2: [2, 3]})
    start_mixed_fabric(deployment, ["racks-1"])
    mac = deployment.attach_vm(1, 1)
    deployment.wait_until_settled()
    deployment.partition_nodes(["leaf-1"], ["racks-1"])
    require_condition(lambda: "rack_unattached" in deployment.list_reason_kinds("racks-1"), "rack 1 has no link")
    deployment.detach_vm(1, mac)
    install_binary(deployment, deployment.binary, "racks-1")
    if not is_control:
        deployment.run_evpn("restart racks-1 --settle-timeout 5s -i inventory.yaml")
    run_command("nft delete table ip partition")
    deployment.wait_until_settled()
    wait_and_check_equal(deployment, "rack of the detached VM", lambda: deployment.get_rack(mac), None)


run_scenario(check_product)
