#!/usr/bin/env python3
"""A network delete or network create that succeeds in a partition holds after the heal.

Each call matches the outdated table of its reflector. --control leaves out the partition.
"""
from harness.deployment import require_condition, run_scenario
from harness.routed import add_network
from harness.system import run_command


def check_product(fabric, is_control):
    def list_names(node):
        return [network["name"] for network in fabric.call_api(node, "networks") or []]

    fabric.build_inventory({1: [1], 2: [2]}, 3)
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101])
    if not is_control:
        fabric.partition_nodes(["rr-1", "rr-3", "leaf-1"], ["rr-2", "leaf-2"])
    for change in ("delete blue --force", "create red --vni 5002"):
        fabric.run_evpn(f"network {change} --node rr-1 -i inventory.yaml", 0)
    commands = [f"network {change} --node rr-2 -i inventory.yaml" for change in ("create blue --vni 5001", "delete red")]
    processes = [fabric.start_evpn(command) for command in commands]
    failed_commands = [command for command, process in zip(commands, processes) if process.wait() != 0]
    run_command("nft flush ruleset")
    fabric.wait_until_settled()
    for command in failed_commands:
        fabric.run_evpn(command, 0)
    require_condition(lambda: list_names("rr-1") == list_names("rr-2"), "both reflectors have the same networks")
    for node in ("rr-1", "rr-2"):
        fabric.check_equal(f"networks on {node} after each call has succeeded", list_names(node), ["blue"])


run_scenario(check_product)
