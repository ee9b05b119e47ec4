#!/usr/bin/env python3
"""O25: in a partition, locate prints the VM that has reused an IP, and not the deleted VM that had it before."""
from harness.deployment import format_ip, require_condition, run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]})
    deployment.start_fabric()
    deployment.attach_vm(1, 1)
    deleted_mac, ip = deployment.attach_vm(2, 2), format_ip(2)
    require_condition(lambda: deployment.get_rack(deleted_mac, "leaf-1") == 2, "leaf-1 has the first owner")
    if not is_control:
        deployment.partition_nodes(["rr-1", "leaf-1", "leaf-2", "racks-1"], ["rr-2", "leaf-3", "leaf-4", "racks-2"])
    deployment.detach_vm(2, deleted_mac)
    mac = deployment.attach_vm(2, 3, ip=ip)
    require_condition(lambda: not deployment.get_rack(deleted_mac, "rr-2"), "rr-2 has the deletion")
    require_condition(lambda: is_control or "session_down" in deployment.list_reason_kinds("rr-1"), "rr-1 has detected the partition")

    output = deployment.run_evpn(f"locate {ip} --all -i inventory.yaml")[1]
    deployment.check_equal("printed owner", output.split()[0], mac)
    deployment.check_equal("current nodes that disagree", [name for name in ("rr-2", "leaf-3", "leaf-4") if f"DISAGREES {name}" in output], [])


run_scenario(check_product)
