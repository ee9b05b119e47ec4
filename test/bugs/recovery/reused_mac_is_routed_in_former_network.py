#!/usr/bin/env python3
"""A cut-off switch routes nothing between a network and a later tenant's VM in a VNI that has left it.

The later VM has the MAC and IP of a deleted one, as with an orchestrator that derives the MAC from the IP.
Either remove-subnet fails, or nothing leaks. --control gives it another MAC and IP.
"""
from harness.deployment import require_condition, run_scenario
from harness.routed import add_network, attach_guest, check_removal_precedes_reuse


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102])
    server, former = attach_guest(fabric, 10, 1, 101), attach_guest(fabric, 11, 1, 102)
    require_condition(lambda: former.count_ping_replies(server.ip, 1) == 1, "blue routes between its subnets")
    fabric.partition_nodes(["leaf-1"], ["rr-1", "rr-2"])
    require_condition(lambda: not fabric.get_status("leaf-1")["detail"]["serving"], "leaf-1 has lost its reflectors")
    fabric.detach_vm(1, former.mac, 102)
    check_removal_precedes_reuse(fabric, server, 12 if is_control else 11)


run_scenario(check_product)
