#!/usr/bin/env python3
"""A route that only one gateway has stays on the switches throughout a partition between the gateways (R13, C29).

The other gateway withdraws each record that the switches carry across, and the first writes it again, for as long as the partition lasts.
--control cuts no path.
"""
import time

from harness.fabric import run_scenario
from harness.frames import pack_hex
from harness.routing import BorderRouter, create_network, encode_prefix_route
from harness.speaker import describe_vtep
from harness.system import require_condition
from harness.thirdparty import enable_vxlan

L3_VNI, SAMPLE_COUNT = 5001, 400


def check_product(fabric, is_control):
    def has_route():
        return len(fabric.call_api("switch-1", "routes", {"type": "external"})) == 2

    fabric.build_configs({1: [1, 2]}, reflector_count=2, gateway={"segments": [101, L3_VNI], "vteps": [describe_vtep(21, segments=[L3_VNI])]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    create_network(fabric, "blue", L3_VNI, {101: "10.0.1.1/24"})
    border = BorderRouter(21, reflectors=(1, 2))
    border.advertise_prefix("203.0.113.0/24", L3_VNI)
    route = encode_prefix_route(border.address, "198.51.100.0/24", L3_VNI)
    border.speakers[0].advertise_routes(route, route_target=L3_VNI, communities=b"\x06\x03" + pack_hex(border.router_mac))
    require_condition(has_route, "switch-1 has both routes")
    if not is_control:
        fabric.set_drop_rules(["ip saddr 127.0.0.1 ip daddr 127.0.0.2", "ip saddr 127.0.0.2 ip daddr 127.0.0.1"])
    time.sleep(4)
    missing_count = 0
    for _ in range(SAMPLE_COUNT):
        missing_count += not has_route()
        time.sleep(0.01)
    fabric.check_equal(f"samples of {SAMPLE_COUNT} without the route", missing_count, 0)


run_scenario(check_product)
