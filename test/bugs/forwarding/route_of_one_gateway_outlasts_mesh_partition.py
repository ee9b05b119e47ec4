#!/usr/bin/env python3
"""R13, C29: a route that the border router gives only one gateway stays in use while the path between the gateways is cut.

The other gateway has a synchronized session without that route, so it withdraws the record of the one that it cannot reach.
--control cuts no path.
"""
import time

from harness.fabric import run_scenario
from harness.frames import pack_hex
from harness.routing import BorderRouter, create_network, encode_prefix_route, start_guest
from harness.speaker import describe_vtep
from harness.system import require_condition
from harness.thirdparty import enable_vxlan

L3_VNI, DATAGRAM_COUNT = 5001, 20


def check_product(fabric, is_control):
    def count_delivered():
        for _ in range(DATAGRAM_COUNT):
            sender.sendto(b"payload", ("198.51.100.7", 9000))
        return border.count_datagrams(b"payload", 0.5)

    fabric.build_configs({1: [1, 2]}, reflector_count=2, gateway={"segments": [101, L3_VNI], "vteps": [describe_vtep(21, segments=[L3_VNI])]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    create_network(fabric, "blue", L3_VNI, {101: "10.0.1.1/24"})
    sender, border = start_guest(fabric, 11, 1, 101, "10.0.1.11").open_udp_socket(), BorderRouter(21, reflectors=(1, 2))
    border.advertise_prefix("203.0.113.0/24", L3_VNI)
    route = encode_prefix_route(border.address, "198.51.100.0/24", L3_VNI)
    border.speakers[0].advertise_routes(route, route_target=L3_VNI, communities=b"\x06\x03" + pack_hex(border.router_mac))
    require_condition(lambda: count_delivered() == DATAGRAM_COUNT, "the VM reaches the border router")
    if not is_control:
        fabric.set_drop_rules(["ip saddr 127.0.0.1 ip daddr 127.0.0.2", "ip saddr 127.0.0.2 ip daddr 127.0.0.1"])
    time.sleep(8)
    fabric.check_equal(f"datagrams of {DATAGRAM_COUNT} at the border router", count_delivered(), DATAGRAM_COUNT)
    border.speakers[0].withdraw_routes(route)
    time.sleep(2)
    fabric.check_equal(f"datagrams of {DATAGRAM_COUNT} after the withdrawal", count_delivered(), 0)


run_scenario(check_product)
