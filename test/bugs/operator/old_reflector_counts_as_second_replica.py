#!/usr/bin/env python3
"""A durable address is on two disks, although the preferred replica runs a release that cannot decode it."""
from deployment import require_condition, run_scenario, wait_until
from release import check_current_or_refused, start_installed, start_mixed_fabric

VM_COUNT = 5


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]}, reflector_count=3)
    deployment.inventory["reflectors"][1]["site"] = 1
    deployment.write_inventory()
    start_mixed_fabric(deployment, [] if is_control else ["rr-2"])
    check_current_or_refused(deployment, "rr-2", deployment.attach_vm(1, 1, sequence="1"), 1)
    for number in range(2, VM_COUNT + 1):
        deployment.attach_vm(1, number, sequence="1")
    deployment.stop_nodes(*deployment.list_nodes())

    counts = {}
    for name in deployment.list_nodes("reflectors"):
        # Alone, a reflector has only what its disk holds.
        start_installed(deployment, name)
        require_condition(lambda: deployment.get_status(name), f"{name} answers")
        wait_until(lambda: deployment.get_status(name)["addresses"] == VM_COUNT, 2)
        counts[name] = deployment.get_status(name)["addresses"]
        deployment.stop_nodes(name)
    deployment.check_true("two disks have every durable address", list(counts.values()).count(VM_COUNT) >= 2, f"{counts}")


run_scenario(check_product)
