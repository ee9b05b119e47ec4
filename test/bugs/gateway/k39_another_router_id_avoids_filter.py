#!/usr/bin/env python3
"""A speaker that changes its router ID is still sent only the route targets of its filter (K39).

The filter names the speaker by its address, which is its usual router ID. --control names the router ID that it sends.
"""
from harness.fabric import run_scenario
from harness.speaker import Speaker, encode_mac_route
from harness.system import require_condition
from harness.testbed import ASN


def check_product(fabric, is_control):
    fabric.build_configs()
    fabric.configs["reflector-1"]["filters"] = [{"router_id": "192.0.2.31" if is_control else "127.0.3.31", "route_targets": [f"{ASN}:100"]}]
    fabric.start_nodes()
    sender, receiver = Speaker(30), Speaker(31)
    excluded, permitted = (encode_mac_route(sender.router_id, f"02:00:00:00:05:0{number}") for number in (1, 2))
    sender.advertise_routes(excluded, route_target=200)
    sender.advertise_routes(permitted, route_target=100)
    require_condition(lambda: receiver.get_route(permitted), "the permitted route is reflected")
    fabric.check_equal("the route of another route target is reflected", bool(receiver.get_route(excluded)), False)


run_scenario(check_product)
