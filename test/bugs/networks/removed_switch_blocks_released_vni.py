#!/usr/bin/env python3
"""Once a switch that never ran has left the inventory, a repeated `network delete` succeeds, and the network's VNIs can be reused (R3, R5).

leaf-3 is added to the inventory, and not started. `network delete` fails, and names it. The operator removes it, and applies the inventory.
The fabric is then settled, but `delete` and `add-subnet` still name it, and `evpn retire` finds nothing to retire.
Cause: removalTracker.reported (internal/reflector/removals.go) keeps the switches of each reflector's last report. Only a new round of markers
replaces it, and removalTracker.advance starts none while every missing node is unreachable.

--control removes leaf-3 before the first `network delete`.
"""
from harness.deployment import run_scenario
from harness.routed import add_network
from harness.system import wait_until

RACKS, DELETION = {1: [1, 2]}, "network delete blue -i inventory.yaml"


def check_product(fabric, is_control):
    fabric.build_inventory(RACKS)
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102])
    add_network(fabric, "red", 5002, [201])
    fabric.build_inventory({**RACKS, 2: [3]})
    fabric.install_nodes()
    fabric.run_evpn("config apply --skip-unreachable -i inventory.yaml", 1)
    if not is_control:
        for name in fabric.list_nodes("reflectors"):
            fabric.run_evpn(f"{DELETION} --node {name}")
    fabric.build_inventory(RACKS)
    fabric.run_evpn("config apply -i inventory.yaml", 0)
    fabric.wait_until_settled()
    fabric.run_evpn("retire 10.0.0.3 -i inventory.yaml")
    wait_until(lambda: fabric.run_evpn(DELETION, is_quiet=True)[0] == 0, 30)
    for command in (DELETION, "network add-subnet red --vni 102 --gateway 10.0.2.1/24 -i inventory.yaml"):
        fabric.check_equal(f"exit status of {command}", fabric.run_evpn(command)[0], 0)


run_scenario(check_product)
