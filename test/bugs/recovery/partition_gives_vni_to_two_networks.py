#!/usr/bin/env python3
"""Of two networks that request one unused VNI on the two sides of a partition, only one gets it.

--control leaves out the partition.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.routed import add_network, list_subnet_vnis
from harness.system import run_command


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]}, 3)
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101])
    add_network(fabric, "red", 5002, [103])
    require_condition(lambda: all(list_subnet_vnis(fabric, name) == {"blue": [101], "red": [103]} for name in ("rr-1", "rr-2")), "each reflector has both networks")
    if not is_control:
        fabric.partition_nodes(["rr-1", "rr-3", "leaf-1"], ["rr-2", "leaf-2"])
    fabric.run_evpn("network add-subnet blue --vni 102 --gateway 10.0.2.1/24 --node rr-1 -i inventory.yaml --timeout 30s", 0)
    if is_control:
        require_condition(lambda: 102 in list_subnet_vnis(fabric, "rr-2")["blue"], "rr-2 has the subnet 102")
    fabric.run_evpn("network add-subnet red --vni 102 --gateway 10.0.2.1/24 --node rr-2 -i inventory.yaml --timeout 30s")
    owners = {network for name in ("rr-1", "rr-2") for network, vnis in list_subnet_vnis(fabric, name).items() if 102 in vnis}
    fabric.check_equal("networks with VNI 102", sorted(owners), ["blue"])
    run_command("nft flush ruleset")
    fabric.wait_until_settled()
    time.sleep(3)
    for name in fabric.list_nodes("reflectors"):
        fabric.check_equal(f"subnets on {name} after the heal", list_subnet_vnis(fabric, name), {"blue": [101, 102], "red": [103]})


run_scenario(check_product)
