#!/usr/bin/env python3
"""A well-formed PMSI attribute of one client does not reset the session of FRR 8.4 (X3).

A speaker advertises tunnel type 10, and then an IPv6 endpoint. --control advertises ingress replication to an IPv4 endpoint.
"""
from harness.fabric import run_scenario
from harness.frames import pack_ip
from harness.guests import Guest
from harness.speaker import Speaker, encode_attribute, encode_route, encode_sized_ip
from harness.system import require_condition, wait_until
from harness.testbed import VNI
from harness.thirdparty import FRRSwitch, build_underlay

TUNNELS, CONTROL_TUNNELS = [(10, "192.0.2.30"), (6, "2001:db8::30")], [(6, "192.0.2.30")]


def count_resets(fabric):
    return sum("closed" in line and "peer=192.0.2.20" in line for line in fabric.read_log("reflector-1").splitlines())


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, gateway={"segments": [100], "vteps": [{"address": "192.0.2.20", "rack": 900}]})
    build_underlay(fabric)
    fabric.start_nodes()
    Guest(fabric, 1).attach_and_wait(1)
    frr, sender = FRRSwitch(fabric, 20), Speaker(30, address="192.0.2.1")
    route = encode_route(3, sender.router_id, bytes(4) + encode_sized_ip(sender.router_id))
    for tunnel_type, endpoint in CONTROL_TUNNELS if is_control else TUNNELS:
        require_condition(lambda: "BGP state = Established" in frr.run_vtysh("show bgp neighbors"), "the session of FRR is established", 20)
        reset_count = count_resets(fabric)
        sender.advertise_routes(route, attributes=encode_attribute(0xC0, 22, bytes([0, tunnel_type]) + VNI.to_bytes(3, "big") + pack_ip(endpoint)))
        is_reset = wait_until(lambda: count_resets(fabric) > reset_count, 5, 0.1)
        fabric.check_equal(f"FRR resets its session for tunnel type {tunnel_type} to {endpoint}", is_reset, False)
        sender.withdraw_routes(route)


run_scenario(check_product)
