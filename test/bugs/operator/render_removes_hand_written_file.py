#!/usr/bin/env python3
"""O22: 'deploy render' keeps an operator's edited copy of a rendered file. --control deletes the first line of the copy."""
import os

from harness.deployment import run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]})
    deployment.run_evpn("deploy render inventory.yaml --output rendered", 0, True)
    lines = deployment.read_file("rendered/127.0.11.1/leaf-1.yaml").splitlines(keepends=True)
    copy_name = "rendered/127.0.11.1/leaf-1-with-limits.yaml"
    deployment.write_file(copy_name, "".join(lines[1:] if is_control else lines).replace("broadcast_rate: 2000", "broadcast_rate: 9000"))
    deployment.run_evpn("deploy render inventory.yaml --output rendered", 0)
    deployment.check_equal("the copy exists", os.path.exists(deployment.get_path(copy_name)), True)


run_scenario(check_product)
