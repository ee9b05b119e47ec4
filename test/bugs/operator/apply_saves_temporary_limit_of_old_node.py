#!/usr/bin/env python3
"""O17: a limit that 'config apply FILE' has set on a switch of 0e3c786 ends at its next start. --control applies no inventory before that."""
from deployment import run_scenario
from release import start_mixed_fabric, upgrade_by_signal


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]})
    start_mixed_fabric(deployment, deployment.list_nodes("switches", "rack_processes"))
    original = deployment.read_file("etc/leaf-1.yaml")
    deployment.write_file("original.yaml", original)
    deployment.write_file("temporary.yaml", original.replace("broadcast_rate: 2000", "broadcast_rate: 5"))
    deployment.run_evpn("config apply temporary.yaml --admin run/leaf-1/admin.sock", 0)
    if not is_control:
        deployment.run_evpn("config apply -i inventory.yaml", 0)
    upgrade_by_signal(deployment, "leaf-1")
    deployment.wait_until_settled()
    exit_status = deployment.run_evpn("config diff original.yaml --admin run/leaf-1/admin.sock")[0]
    deployment.check_equal("exit status of 'config diff' with the original file", exit_status, 0)


run_scenario(check_product)
