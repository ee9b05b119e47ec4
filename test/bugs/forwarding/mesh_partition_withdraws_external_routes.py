#!/usr/bin/env python3
"""VMs reach a border router while only the path between two gateways is cut (R13, C29).

The border router and every switch keep their sessions with both gateways.
Cause: prefixImporter.auditPrefixes makes each gateway withdraw the records of the other. The switches merge both sets of tombstones,
and neither gateway learns that its own records are withdrawn.

--control cuts no path.
"""
import os
import time

from harness.fabric import run_scenario
from harness.routing import BorderRouter, create_network, start_guest
from harness.speaker import describe_vtep
from harness.system import require_condition
from harness.thirdparty import enable_vxlan

L3_VNI = 5001


def count_delivered(sender, border, datagram_count=20):
    token = os.urandom(16)
    for _ in range(datagram_count):
        sender.sendto(token, ("198.51.100.7", 9000))
        time.sleep(0.02)
    return border.count_datagrams(token, 0.3)


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, reflector_count=2, gateway={"segments": [101, L3_VNI], "vteps": [describe_vtep(21, segments=[L3_VNI])]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    create_network(fabric, "blue", L3_VNI, {101: "10.0.1.1/24"})
    sender = start_guest(fabric, 11, 1, 101, "10.0.1.11").open_udp_socket()
    border = BorderRouter(21, reflectors=(1, 2))
    border.advertise_prefix("0.0.0.0/0", L3_VNI)
    require_condition(lambda: count_delivered(sender, border) == 20, "the VM reaches the border router")
    if not is_control:
        fabric.set_drop_rules(["ip saddr 127.0.0.1 ip daddr 127.0.0.2", "ip saddr 127.0.0.2 ip daddr 127.0.0.1"])
    for delay in (3, 12):
        time.sleep(delay)
        print("external routes:", {name: len(fabric.call_api(name, "routes", {"type": "external"})) for name in fabric.configs if not name.startswith("rack")})
        fabric.check_equal(f"datagrams of 20 at the border router after a further {delay} s", count_delivered(sender, border), 20)


run_scenario(check_product)
