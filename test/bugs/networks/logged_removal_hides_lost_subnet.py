#!/usr/bin/env python3
"""P4, R3: a subnet with a port in a running rack process outlasts the loss of every reflector's disk, or is reported as lost.

A VNI goes from blue to red, and blue is deleted. Every reflector later loses its disk while the switches restart. The rack forgets the
subnet instead of returning it. The fabric is settled, and routes nothing in it.

Cause: the logged tombstones give the switch the rack's version of the VNI, without the subnet. SubnetState.Replaces
(internal/core/vrf/link.go) takes that for a conflict. --control does not delete blue.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.routed import add_network, attach_guest, count_datagrams, list_subnet_vnis


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [102])
    fabric.run_evpn("network remove-subnet blue --vni 102 -i inventory.yaml", 0, True)
    add_network(fabric, "red", 5002, [101, 102])
    if not is_control:
        fabric.run_evpn("network delete blue -i inventory.yaml", 0, True)
    server, client = attach_guest(fabric, 11, 1, 101), attach_guest(fabric, 12, 2, 102)
    require_condition(lambda: count_datagrams(client, server) == 20, "red routes")
    time.sleep(3)
    routers = fabric.list_nodes("reflectors", "switches")
    fabric.stop_nodes(*routers)
    fabric.delete_reflector_stores()
    fabric.start_nodes(*routers)
    require_condition(lambda: fabric.get_status("rr-1").get("serving") and 101 in list_subnet_vnis(fabric, "rr-1").get("red", []),
                      "rack 1 has returned subnet 101", 30)
    time.sleep(7)
    fabric.check_equal("subnets of red", list_subnet_vnis(fabric, "rr-1")["red"], [101, 102])
    print("reasons of leaf-2:", fabric.list_reason_kinds("leaf-2"))
    fabric.check_equal("routed datagrams", count_datagrams(client, server), 20)


run_scenario(check_product)
