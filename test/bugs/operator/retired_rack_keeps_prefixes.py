#!/usr/bin/env python3
"""`evpn retire` of a destroyed rack removes the prefixes of its VMs. --control detaches the VM first."""
from harness.deployment import require_condition, run_scenario
from harness.routed import add_network
from harness.system import wait_until

PREFIX = "10.244.0.0"


def check_product(fabric, is_control):
    def has_route():
        return PREFIX in fabric.run_evpn("show routes --network blue -i inventory.yaml", 0, True)[1]

    fabric.build_inventory({1: [1], 2: [1]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101])
    mac = fabric.attach_vm(2, 1, vni=101, prefixes=[PREFIX + "/16"])
    require_condition(has_route, f"{PREFIX} has a route")
    if is_control:
        fabric.detach_vm(2, mac, vni=101)
        require_condition(lambda: not has_route(), f"{PREFIX} has no route")
    fabric.stop_nodes("racks-2")
    require_condition(lambda: fabric.run_evpn("retire --rack 2 -i inventory.yaml", is_quiet=True)[0] == 0, "rack 2 is retired")
    fabric.check_true("show routes lacks the retired rack's prefix", wait_until(lambda: not has_route(), 3, 0.1))


run_scenario(check_product)
