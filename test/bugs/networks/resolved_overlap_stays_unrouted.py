#!/usr/bin/env python3
"""A subnet is routed again once the subnet that overlapped it is removed, also while one of three reflectors is down (R4, R1).

Cause: the removal of subnet 103 does not raise the version of subnet 102. SubnetState.Replaces takes a state with an equal version
only from a switch with a complete mesh, so the rack keeps "not routed", and rack.admitFrame drops every frame of the gateway.

A late restore causes the overlap. --control stops no reflector.
"""
import time

from harness.fabric import run_scenario
from harness.rival_backup import record_rival_calls, restore_rival_calls
from harness.routing import create_network, start_guest
from harness.system import require_condition, wait_until


def count_conflicts(fabric, name):
    return sum(bool(subnet.get("conflict")) for network in fabric.call_api(name, "networks") for subnet in network["subnets"])


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]}, reflector_count=3)
    fabric.start_nodes()
    create_network(fabric, "blue", 5001, {101: "10.0.1.1/24"})
    fabric.api_timeout = 25
    with record_rival_calls(fabric):
        fabric.call_api("reflector-1", "networks/add-subnet", {"network": "blue", "vni": 103, "gateways": ["10.0.2.1/24"]})
    client, server = start_guest(fabric, 11, 1, 101, "10.0.1.11"), start_guest(fabric, 12, 2, 102, "10.0.2.12")
    fabric.call_api("reflector-1", "networks/add-subnet", {"network": "blue", "vni": 102, "gateways": ["10.0.2.1/24"]})
    restore_rival_calls(fabric, "reflector-3")
    require_condition(lambda: all(count_conflicts(fabric, name) == 2 for name in ("reflector-1", "switch-1", "switch-2")), "the conflict is listed", 20)
    time.sleep(5)
    if not is_control:
        fabric.stop_node("reflector-3")
        time.sleep(1)
    fabric.call_api("reflector-1", "networks/remove-subnet", {"network": "blue", "vni": 103, "force": True})
    require_condition(lambda: not any(count_conflicts(fabric, name) for name in ("reflector-1", "switch-1", "switch-2")), "no conflict is listed")
    wait_until(lambda: client.count_ping_replies(server.ip, 1) == 1, 20)
    fabric.check_equal("replies to 10 routed pings", client.count_ping_replies(server.ip), 10)


run_scenario(check_product)
