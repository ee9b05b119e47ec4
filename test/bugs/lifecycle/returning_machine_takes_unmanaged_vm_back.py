#!/usr/bin/env python3
"""O6, O8, B3: an unmanaged VM that was started in another rack keeps its address when the retirement of its old rack is undone."""
import time

from harness.deployment import require_condition, run_scenario
from harness.release import get_vm_state
from harness.system import wait_until


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [2, 3]})
    deployment.start_fabric()
    mac = deployment.attach_vm(1, 1, managed=is_control)
    machine = ["rr-1", "leaf-1", "racks-1"]
    deployment.stop_nodes(*machine)
    require_condition(lambda: deployment.run_evpn(f"retire {' '.join(machine)} -i inventory.yaml")[0] == 0, "the machine is retired")
    deployment.attach_vm(2, 1, managed=is_control)
    deployment.start_nodes(*machine)
    require_condition(lambda: all(deployment.get_status(name).get("serving") for name in machine), "the nodes of the machine serve", 40)
    wait_until(lambda: get_vm_state(deployment, 1, mac) == "durable")
    deployment.write_inventory()
    deployment.run_evpn("config apply -i inventory.yaml", 0)
    time.sleep(10)
    deployment.check_equal("states of the VM in racks 1 and 2", [get_vm_state(deployment, rack, mac) for rack in (1, 2)], ["superseded", "durable"])
    deployment.check_equal("exit status of duplicates", deployment.run_evpn("duplicates -i inventory.yaml")[0], 0)


run_scenario(check_product)
