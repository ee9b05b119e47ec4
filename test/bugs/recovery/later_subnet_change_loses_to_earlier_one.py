#!/usr/bin/env python3
"""Of two successful changes of one subnet on the two sides of a partition, the later one holds after the heal.

They succeed only if each side overrides the quorum. The later call matches the outdated table of its reflector. --control leaves out the partition.
"""
from harness.deployment import run_scenario
from harness.quorum import override_quorum
from harness.routed import add_network
from harness.system import run_command, wait_until


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101])
    if not is_control:
        fabric.partition_nodes(["rr-1", "leaf-1"], ["rr-2", "leaf-2"])
        calls = [fabric.start_evpn(f"network add-subnet blue --vni 103 --gateway 10.0.3.1/24 --node {name} -i inventory.yaml") for name in ("rr-1", "rr-2")]
        fabric.check_equal("exit statuses of calls without a quorum", [call.wait() for call in calls], [2, 2])
    with override_quorum(fabric, *([] if is_control else ["rr-1", "rr-2"])):
        for name, change in (("rr-1", "remove-subnet blue --vni 101 --force"), ("rr-1", "add-subnet blue --vni 102 --gateway 10.0.2.1/24"),
                             ("rr-2", "add-subnet blue --vni 101 --gateway 10.0.1.1/24"), ("rr-2", "remove-subnet blue --vni 102 --force"),
                             ("rr-2", "remove-subnet blue --vni 103 --force")):
            fabric.run_evpn(f"network {change} --node {name} -i inventory.yaml", 0)
    run_command("nft flush ruleset")

    def list_subnet_vnis(name):
        return [subnet["vni"] for network in fabric.call_api(name, "networks") for subnet in network.get("subnets") or []]

    wait_until(lambda: list_subnet_vnis("rr-1") == list_subnet_vnis("rr-2"), 15)
    for name in ("rr-1", "rr-2"):
        fabric.check_equal(f"subnets of the network on {name}", list_subnet_vnis(name), [101])


run_scenario(check_product)
