#!/usr/bin/env python3
"""O17: a prefix leaves allow without a restart, also while the key_file of a running reflector is missing.

--control keeps the key_file.
"""
import os

from harness.deployment import run_scenario


def check_product(deployment, is_control):
    deployment.write_file("md5.key", "key")
    deployment.build_inventory({1: [1]}, allow=["127.0.3.20/32", "127.0.3.40/32"],
                               tcp_md5=[{"prefix": "127.0.3.0/24", "key_file": deployment.get_path("md5.key")}])
    deployment.inventory["reflectors"][0]["speakers"] = True
    deployment.write_inventory()
    deployment.start_fabric()
    if not is_control:
        os.remove(deployment.get_path("md5.key"))
    deployment.inventory["allow"].pop()
    deployment.write_inventory()
    deployment.install_nodes("rr-1")
    for command in "config apply etc/rr-1.yaml --admin run/rr-1/admin.sock", "config apply -i inventory.yaml":
        deployment.check_equal(f"exit status of {command}", deployment.run_evpn(command)[0], 0)
    # The restart that those commands advise.
    deployment.run_evpn("restart rr-1 --settle-timeout 10s -i inventory.yaml")


run_scenario(check_product)
