#!/usr/bin/env python3
"""O39: an inventory of 120,000 servers may use YAML aliases (docs/servers.md: Large inventories).

The first of each 40 servers names its list of switches, and the others refer to that. --control repeats the list.
"""
import re

from harness.deployment import run_scenario

SERVER_COUNT = 120000


def check_product(deployment, is_control):
    anchors = set()

    def replace_list(match):
        is_defined = match[1] in anchors
        anchors.add(match[1])
        return f"*{match[1]}" if is_defined else f"&{match[1]} {match[0]}"

    deployment.build_inventory({1: [1, 2]})
    deployment.start_fabric()
    deployment.write_large_inventory("large.yaml", SERVER_COUNT)
    if not is_control:
        deployment.write_file("large.yaml", re.sub(r"\[(tor-\d+), tor-\d+\]", replace_list, deployment.read_file("large.yaml")))
    deployment.check_equal("exit status of 'deploy ready'", deployment.run_evpn("deploy ready -i large.yaml leaf-1")[0], 0)


run_scenario(check_product)
