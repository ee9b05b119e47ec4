#!/usr/bin/env python3
"""A switch whose reflector is behind a partition routes nothing between a network and a later tenant's VM in a VNI that has left it.

Either remove-subnet fails, or nothing leaks. --control cuts the switch off from that reflector too.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.routed import add_network, attach_guest, check_removal_precedes_reuse


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]}, reflector_count=3)
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102])
    server, former = attach_guest(fabric, 10, 1, 101), attach_guest(fabric, 11, 1, 102)
    require_condition(lambda: former.count_ping_replies(server.ip, 1) == 1, "blue routes between its subnets")
    fabric.detach_vm(1, former.mac, 102)
    far_names = ["leaf-1", "racks-1"] + ([] if is_control else ["rr-3"])
    fabric.partition_nodes(far_names, [name for name in fabric.list_nodes() if name not in far_names])
    # The failure detection of each node ends meanwhile.
    time.sleep(5)
    check_removal_precedes_reuse(fabric, server, 12)


run_scenario(check_product)
