#!/usr/bin/env python3
"""O6, L17: 'retire' deletes its target from an inventory with a quoted rack ID, or with an empty first YAML document."""
from harness.deployment import require_condition, run_scenario


def retire_target(deployment, target):
    require_condition(lambda: deployment.run_evpn(f"retire {target} -i inventory.yaml --dry-run", is_quiet=True)[0] == 0, f"{target} can be retired")
    deployment.run_evpn(f"retire {target} -i inventory.yaml")


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4], "3" if not is_control else 3: [3, 4]})
    deployment.start_fabric()
    deployment.attach_vm(3, 3)
    deployment.stop_nodes("racks-3")
    retire_target(deployment, "--rack 3")
    deployment.check_equal("quoted ID: the inventory has racks-3", "racks-3" in deployment.read_file("inventory.yaml"), False)

    deployment.write_file("inventory.yaml", ("" if is_control else "---\n") + "# Production fabric\n---\n" + deployment.read_file("inventory.yaml"))
    deployment.stop_nodes("leaf-1")
    retire_target(deployment, "leaf-1")
    deployment.check_equal("empty first document: the inventory has leaf-1", "leaf-1" in deployment.read_file("inventory.yaml"), False)


run_scenario(check_product)
