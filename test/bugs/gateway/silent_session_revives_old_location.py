#!/usr/bin/env python3
"""A gateway with a silently broken session does not restore a location that the speaker has withdrawn (X14, B3).

Speaker 20's messages stop reaching reflector-1. The host moves from VTEP 20 to VTEP 21, and is deleted 3 s later.
Speakers send a KEEPALIVE every 30 s. --control delivers speaker 20's withdrawal to reflector-1 too.
"""
import time

from harness.fabric import run_scenario
from harness.speaker import encode_mac_route, encode_mobility, start_keepalives
from harness.system import require_condition
from harness.thirdparty import record_locations
from harness.two_gateways import connect_speakers

HOST_MAC = "02:00:00:00:05:05"
OLD_ROUTE, NEW_ROUTE = encode_mac_route("192.0.2.20", HOST_MAC), encode_mac_route("192.0.2.21", HOST_MAC)


def check_product(fabric, is_control):
    sessions = connect_speakers(fabric)
    start_keepalives([speaker for key, speaker in sessions.items() if key != (20, 1)], 30)
    for reflector in (1, 2):
        sessions[20, reflector].advertise_routes(OLD_ROUTE)
    require_condition(lambda: fabric.get_rack(HOST_MAC, "switch-1") == 920, "the host is imported")
    time.sleep(2)
    for reflector in (1, 2):
        sessions[21, reflector].advertise_routes(NEW_ROUTE, communities=encode_mobility(1))
    for reflector in (1, 2) if is_control else (2,):
        sessions[20, reflector].withdraw_routes(OLD_ROUTE)
    time.sleep(3)
    require_condition(lambda: fabric.get_rack(HOST_MAC, "switch-1") == 921, "the host has moved")
    for reflector in (1, 2):
        sessions[21, reflector].withdraw_routes(NEW_ROUTE)
    locations = record_locations(fabric, HOST_MAC, "switch-1", 10)
    fabric.check_true("the host does not return to rack 920 at switch-1", all(rack != 920 for _, rack in locations), f"(seconds, rack) during 10 s: {locations}")


run_scenario(check_product)
