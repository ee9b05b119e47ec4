#!/usr/bin/env python3
"""O17: 'config apply FILE' does not report a TCP-MD5 key that it cannot read as applied.

The new key has 100 bytes, and the limit is 80. With --control it has 80 bytes.
"""
from harness.deployment import run_scenario


def check_product(deployment, is_control):
    deployment.write_file("md5.key", "key")
    deployment.build_inventory({1: [1]}, allow=["127.0.3.20/32"], tcp_md5=[{"prefix": "127.0.3.0/24", "key_file": deployment.get_path("md5.key")}])
    deployment.inventory["reflectors"][0]["speakers"] = True
    deployment.write_inventory()
    deployment.start_fabric()
    deployment.write_file("md5.key", "k" * (80 if is_control else 100))
    output = deployment.run_evpn("config apply etc/rr-1.yaml --admin run/rr-1/admin.sock")[1]
    applied_keys = [line.split()[0] for line in output.splitlines() if line.startswith("tcp_md5") and line.split()[-1] == "true"]
    deployment.check_equal("keys with APPLIED true", applied_keys, [])
    deployment.run_evpn("config apply -i inventory.yaml")
    deployment.run_evpn("config diff -i inventory.yaml")


run_scenario(check_product)
