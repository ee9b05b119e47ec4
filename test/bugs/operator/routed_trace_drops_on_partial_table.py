#!/usr/bin/env python3
"""`evpn trace` between two subnets reports no drop at a switch with `import: on_demand` that has not looked the destination up.

--control keeps `import: local`.
"""
from harness.deployment import run_scenario
from harness.routed import add_network


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]}, lookup_threshold=1, **({} if is_control else {"import": "on_demand"}))
    fabric.start_fabric()
    for number in range(11, 15):
        fabric.attach_vm(2, number, vni=102, ip=f"10.0.2.{number}")
    add_network(fabric, "blue", 5001, [101, 102])
    fabric.attach_vm(1, 10, vni=101, ip="10.0.1.10")
    fabric.wait_until_settled()
    fabric.check_equal("exit status of trace", fabric.run_evpn("trace 10.0.1.10 10.0.2.11 -i inventory.yaml")[0], 0)


run_scenario(check_product)
