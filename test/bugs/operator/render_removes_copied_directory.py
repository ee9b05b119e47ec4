#!/usr/bin/env python3
"""O22: 'deploy render' removes no file from an operator's copy of a machine's directory."""
import os
import shutil

from harness.deployment import run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]})
    deployment.run_evpn("deploy render inventory.yaml --output rendered", 0, True)
    copy_path = deployment.get_path("rendered", "with-limits" if is_control else "127.0.11.1-with-limits")
    shutil.copytree(deployment.get_path("rendered", "127.0.11.1"), copy_path)
    with open(os.path.join(copy_path, "leaf-1.yaml"), "a") as file:
        file.write("limits: {addresses_per_rack: 100}\n")
    expected = sorted(os.listdir(copy_path))
    deployment.run_evpn("deploy render inventory.yaml --output rendered", 0)
    deployment.check_equal("files in the copy", sorted(os.listdir(copy_path)) if os.path.exists(copy_path) else [], expected)


run_scenario(check_product)
