#!/usr/bin/env python3
"""Of two successful changes of one subnet, the later one holds after a late restore has brought back the earlier one.

The later call matches the table of a fabric that has lost the earlier one. In a partition both sides refuse a call.
--control leaves out the restores and the partition.
"""
import contextlib

from harness.deployment import require_condition, run_scenario
from harness.rival_backup import record_isolated_calls, restore_rival_calls
from harness.routed import add_network
from harness.system import run_command, wait_until


def check_product(fabric, is_control):
    def change_network(change, node):
        fabric.run_evpn(f"network {change} --node {node} -i inventory.yaml", 0)

    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101])
    with contextlib.nullcontext() if is_control else record_isolated_calls(fabric):
        change_network("remove-subnet blue --vni 101 --force", "rr-1")
        change_network("add-subnet blue --vni 102 --gateway 10.0.2.1/24", "rr-1")
        # The network marker, which has no subnet, shows that a node has merged this backup.
        change_network("create marker --vni 5002", "rr-1")
    if not is_control:
        fabric.partition_nodes(["rr-1", "leaf-1"], ["rr-2", "leaf-2"])
        calls = [fabric.start_evpn(f"network add-subnet blue --vni 103 --gateway 10.0.3.1/24 --node {name} -i inventory.yaml") for name in ("rr-1", "rr-2")]
        fabric.check_equal("exit statuses of calls without a quorum", [call.wait() for call in calls], [2, 2])
        run_command("nft flush ruleset")
        fabric.wait_until_settled()
    for change in ("add-subnet blue --vni 101 --gateway 10.0.1.1/24", "remove-subnet blue --vni 102 --force", "remove-subnet blue --vni 103 --force"):
        change_network(change, "rr-2")
    if not is_control:
        restore_rival_calls(fabric, "rr-1")
        fabric.wait_until_settled()
    require_condition(lambda: all(fabric.call_api(name, "networks", {"network": "marker"}) for name in ("rr-1", "rr-2")), "both reflectors have the earlier calls")

    def list_subnet_vnis(name):
        return [subnet["vni"] for network in fabric.call_api(name, "networks") for subnet in network.get("subnets") or []]

    wait_until(lambda: list_subnet_vnis("rr-1") == list_subnet_vnis("rr-2"), 15)
    for name in ("rr-1", "rr-2"):
        fabric.check_equal(f"subnets of the network on {name}", list_subnet_vnis(name), [101])


run_scenario(check_product)
