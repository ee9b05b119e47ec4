#!/usr/bin/env python3
"""O17: a limit that 'config apply FILE' has set ends at the next start. --control applies no inventory before that."""
from harness.deployment import run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]})
    deployment.start_fabric()
    original = deployment.read_file("etc/leaf-1.yaml")
    deployment.write_file("original.yaml", original)
    deployment.write_file("temporary.yaml", original.replace("broadcast_rate: 2000", "broadcast_rate: 5"))
    deployment.run_evpn("config apply temporary.yaml --admin run/leaf-1/admin.sock", 0)
    if not is_control:
        deployment.run_evpn("config diff -i inventory.yaml")
        deployment.run_evpn("config apply -i inventory.yaml", 0)
    deployment.run_evpn("restart leaf-1 -i inventory.yaml", 0)
    status = deployment.run_evpn("config diff original.yaml --admin run/leaf-1/admin.sock")[0]
    deployment.check_equal("exit status of 'config diff' with the original file", status, 0)


run_scenario(check_product)
