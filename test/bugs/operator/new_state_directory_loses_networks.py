#!/usr/bin/env python3
"""R3, O20: an acknowledged network outlasts a restart of every node, also after 'config apply -i' has saved another state_directory.

No disk is lost. --control changes bfd_interval, which needs a restart too.
"""
from harness.deployment import run_scenario
from harness.routed import add_network, list_subnet_vnis


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]})
    deployment.start_fabric()
    add_network(deployment, "blue", 5000, [101])
    deployment.attach_vm(1, 1, vni=101)
    deployment.inventory.update({"bfd_interval": "60ms"} if is_control else {"state_directory": deployment.get_path("new-state")})
    deployment.write_inventory()
    deployment.run_evpn("config apply -i inventory.yaml")
    deployment.stop_nodes(*deployment.list_nodes())
    deployment.start_nodes(*deployment.list_nodes())
    deployment.wait_until_settled()
    deployment.check_equal("subnets on rr-1", list_subnet_vnis(deployment, "rr-1"), {"blue": [101]})


run_scenario(check_product)
