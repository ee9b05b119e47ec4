#!/usr/bin/env python3
"""O6: 'evpn retire' keeps the comments of the inventory (docs/incidents.md: Retire its nodes).

The retired switch is the last of its list, and a spare switch is commented out below it. --control has that comment above another switch.
"""
import time

from harness.deployment import run_scenario

COMMENT = '  # - {name: leaf-9, router_id: 10.0.0.9, listen: "127.0.11.9:1800", site: 0}\n'


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2, 3]})
    lines = deployment.read_file("inventory.yaml").splitlines(True)
    last_switch_index = lines.index("rack_processes:\n") - 1
    lines.insert(last_switch_index - 1 if is_control else last_switch_index + 1, COMMENT)
    deployment.write_file("inventory.yaml", "".join(lines))
    deployment.start_fabric()
    deployment.stop_nodes("leaf-3")
    time.sleep(5)
    deployment.run_evpn("retire leaf-3 -i inventory.yaml", 0)
    deployment.check_equal("occurrences of the comment", deployment.read_file("inventory.yaml").count(COMMENT.strip()), 1)


run_scenario(check_product)
