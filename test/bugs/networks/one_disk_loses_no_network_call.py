#!/usr/bin/env python3
"""R3: a change of a network that has succeeded outlasts the loss of one reflector's disk.

rr-1 takes two changes, after which rr-2 is killed at once. Two further changes must fail with not_ready, or else hold. rr-1 then loses its
disk, the switches restart, and rr-2 returns. --control keeps the disk.
"""
import shutil

from harness.deployment import require_condition, run_scenario
from harness.routed import add_network, list_subnet_vnis


def check_product(fabric, is_control):
    def start_changes(added_vni, removed_vni):
        return [fabric.start_evpn(f"network {change} --node rr-1 -i inventory.yaml")
                for change in (f"add-subnet blue --vni {added_vni} --gateway 10.0.{added_vni % 100}.1/24", f"remove-subnet blue --vni {removed_vni} --force")]

    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102])
    fabric.check_equal("exit statuses with both reflectors", [call.wait() for call in start_changes(103, 101)], [0, 0])
    fabric.stop_nodes("rr-2")
    calls = start_changes(104, 102)
    for call in calls:
        output = call.communicate()[0]
        fabric.check_true("a call without rr-2 succeeds, or is not ready", call.returncode == 0 or call.returncode == 2 and "not ready" in output, output.strip())
    is_added, is_removed = (call.returncode == 0 for call in calls)
    fabric.stop_nodes("rr-1", "leaf-1", "leaf-2")
    if not is_control:
        shutil.rmtree(fabric.get_path("state", "rr-1"))
    fabric.start_nodes(*fabric.list_nodes("reflectors", "switches"))
    fabric.wait_until_settled()
    require_condition(lambda: list_subnet_vnis(fabric, "rr-1") == list_subnet_vnis(fabric, "rr-2"), "the reflectors have equal networks")
    fabric.check_equal("subnets", list_subnet_vnis(fabric, "rr-1"), {"blue": [102] * (not is_removed) + [103] + [104] * is_added})


run_scenario(check_product)
