#!/usr/bin/env python3
"""add-subnet fails for a network that the other side of a partition has deleted, or else the subnet exists after the heal.

--control leaves out the partition.
"""
from harness.deployment import require_condition, run_scenario
from harness.routed import add_network, list_subnet_vnis
from harness.system import run_command


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]}, 3)
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [])
    require_condition(lambda: all("blue" in list_subnet_vnis(fabric, name) for name in ("rr-1", "rr-2")), "each reflector has the network")
    if not is_control:
        fabric.partition_nodes(["rr-1", "rr-3", "leaf-1"], ["rr-2", "leaf-2"])
    fabric.run_evpn("network delete blue --force --node rr-1 -i inventory.yaml --timeout 30s", 0)
    if is_control:
        require_condition(lambda: not list_subnet_vnis(fabric, "rr-2"), "rr-2 has the deletion")
    status, _ = fabric.run_evpn("network add-subnet blue --vni 101 --gateway 10.0.1.1/24 --node rr-2 -i inventory.yaml --timeout 30s")
    run_command("nft flush ruleset")
    require_condition(lambda: list_subnet_vnis(fabric, "rr-1") == list_subnet_vnis(fabric, "rr-2"), "the reflectors have equal networks", 60)
    fabric.check_equal(f"subnets after add-subnet with exit status {status}", list_subnet_vnis(fabric, "rr-2"), {} if status else {"blue": [101]})


run_scenario(check_product)
