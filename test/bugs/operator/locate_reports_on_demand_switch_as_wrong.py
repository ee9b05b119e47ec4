#!/usr/bin/env python3
"""`evpn locate` does not report a disagreement of a switch with `import: on_demand` that has never looked the address up.

--control keeps `import: local`.
"""
from harness.deployment import run_scenario


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]}, lookup_threshold=1, **({} if is_control else {"import": "on_demand"}))
    fabric.start_fabric()
    macs = [fabric.attach_vm(1, number) for number in range(1, 5)]
    fabric.attach_vm(2, 5)
    fabric.wait_until_settled()
    status, output = fabric.run_evpn(f"locate {macs[0]} -i inventory.yaml")
    fabric.check_equal("exit status of locate", status, 0)
    fabric.check_true("no node disagrees", "DISAGREES" not in output)


run_scenario(check_product)
