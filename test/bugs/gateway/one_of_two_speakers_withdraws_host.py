#!/usr/bin/env python3
"""A host stays known while one of its VTEP's two speakers advertises it to a gateway (X14, B4).

Both speakers advertise the host. reflector-1 loses speaker 21, and then speaker 20 withdraws the route at both reflectors.
Speakers send a KEEPALIVE every 30 s. --control keeps the session.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.speaker import Speaker, describe_vtep, encode_mac_route, start_keepalives
from harness.system import require_condition
from harness.thirdparty import enable_vxlan, record_locations

HOST_MAC = "02:00:00:00:05:05"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, reflector_count=2, gateway={"segments": [100], "vteps": [describe_vtep(20, speakers=["192.0.2.20", "192.0.2.21"])]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    Guest(fabric, 1).attach_and_wait(1)
    sessions = {(number, reflector): Speaker(number, reflector) for number in (20, 21) for reflector in (1, 2)}
    for speaker in sessions.values():
        speaker.advertise_flooding("192.0.2.20")
        speaker.advertise_routes(encode_mac_route("192.0.2.20", HOST_MAC), next_hop="192.0.2.20")
    start_keepalives(sessions.values(), 30)
    require_condition(lambda: fabric.get_rack(HOST_MAC, "switch-1") == 920, "the host is imported")
    time.sleep(2)
    if not is_control:
        sessions[21, 1].close_connection()
    time.sleep(2)
    for reflector in (1, 2):
        sessions[20, reflector].withdraw_routes(encode_mac_route("192.0.2.20", HOST_MAC))
    locations = record_locations(fabric, HOST_MAC, "switch-1", 10)
    fabric.check_true("the host stays in rack 920 at switch-1", [rack for _, rack in locations] == [920], f"(seconds, rack) during 10 s: {locations}")


run_scenario(check_product)
