#!/usr/bin/env python3
"""O17, O20: 'config diff' shows NEEDS_RESTART for a prefix of allow that 'config apply' defers.

The content of a key_file is replaced. --control puts the new key in another key_file.
"""
from harness.deployment import run_scenario


def check_product(deployment, is_control):
    deployment.write_file("first.key", "old-key")
    key = {"prefix": "127.0.3.0/24", "key_file": deployment.get_path("first.key")}
    deployment.build_inventory({1: [1]}, 1, allow=["127.0.3.20/32"], tcp_md5=[key])
    deployment.inventory["reflectors"][0]["speakers"] = True
    deployment.write_inventory()
    deployment.start_fabric()

    key_name = "second.key" if is_control else "first.key"
    deployment.write_file(key_name, "new-key")
    key["key_file"] = deployment.get_path(key_name)
    deployment.inventory["allow"].append("127.0.3.40/32")
    deployment.write_inventory()
    deployment.run_evpn("config apply -i inventory.yaml")
    rows = [line.split() for line in deployment.run_evpn("config diff -i inventory.yaml")[1].splitlines()]
    deployment.check_equal("keys with NEEDS_RESTART false that are not applied", [row[1] for row in rows if row[-1:] == ["false"]], [])


run_scenario(check_product)
