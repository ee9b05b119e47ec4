#!/usr/bin/env python3
"""O25, O27: while one of two reflectors is cut off from every node, locate and trace find a durable VM that all other nodes have."""
from harness.deployment import format_ip, require_condition, run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]})
    deployment.start_fabric()
    deployment.attach_vm(1, 1)
    deleted_mac = deployment.attach_vm(2, 2)
    if not is_control:
        deployment.partition_nodes(["rr-1"], deployment.list_nodes()[1:])
    deployment.detach_vm(2, deleted_mac)
    mac = deployment.attach_vm(2, 3)
    for name in deployment.list_nodes("reflectors", "switches")[0 if is_control else 1:]:
        require_condition(lambda: deployment.get_rack(mac, name) == 2 and not deployment.get_rack(deleted_mac, name), f"{name} has both changes")
    require_condition(lambda: is_control or "session_down" in deployment.list_reason_kinds("rr-1"), "rr-1 has detected the partition")

    output = deployment.run_evpn(f"locate {mac} --all -i inventory.yaml")[1]
    deployment.check_true("locate prints rack 2", "is in rack 2" in output, output)
    deployment.check_equal("exit status of trace", deployment.run_evpn(f"trace {format_ip(1)} {format_ip(3)} -i inventory.yaml")[0], 0)


run_scenario(check_product)
