#!/usr/bin/env python3
"""B3, H14: during an upgrade, a managed VM that is attached while its rack has no link is learned once the link returns.

racks-1, its switch and the reflectors are upgraded. Rack 2 and its switch run 0e3c786, so revisions are forbidden.
--control attaches the VM after the outage.
"""
from deployment import require_condition, run_command, run_scenario
from release import get_vm_state, start_mixed_fabric, wait_and_check_equal


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1], 2: [2]})
    start_mixed_fabric(deployment, ["leaf-2", "racks-2"])
    deployment.attach_vm(1, 1)
    deployment.attach_vm(2, 2)
    deployment.partition_nodes(["racks-1"], ["leaf-1"])
    require_condition(lambda: "rack_unattached" in deployment.list_reason_kinds("racks-1"), "rack 1 is unattached")
    if not is_control:
        mac = deployment.attach_vm(1, 3, should_wait=False)
    run_command("nft delete table ip partition")
    require_condition(lambda: "rack_unattached" not in deployment.list_reason_kinds("racks-1"), "rack 1 is attached")
    if is_control:
        mac = deployment.attach_vm(1, 3, should_wait=False)
    wait_and_check_equal(deployment, "state of the VM", lambda: get_vm_state(deployment, 1, mac), "durable")
    wait_and_check_equal(deployment, "rack of the VM on leaf-2", lambda: deployment.get_rack(mac, "leaf-2"), 1)


run_scenario(check_product)
