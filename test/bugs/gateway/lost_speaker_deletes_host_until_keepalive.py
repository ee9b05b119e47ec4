#!/usr/bin/env python3
"""One reflector's loss of a speaker does not remove a host that the speaker still advertises to the other (X14, B4).

VTEPs 20 and 21 advertise one host with equal MAC Mobility numbers. reflector-1 loses its session to 21. VTEP 20 then withdraws its route,
and reflector-2 gets that 20 ms after reflector-1. Speakers send a KEEPALIVE every 30 s. --control keeps the session.
"""
import time

from harness.fabric import run_scenario
from harness.speaker import encode_mac_route, start_keepalives
from harness.system import require_condition
from harness.thirdparty import record_locations
from harness.two_gateways import connect_speakers

HOST_MAC = "02:00:00:00:05:05"
OLD_ROUTE, NEW_ROUTE = encode_mac_route("192.0.2.20", HOST_MAC), encode_mac_route("192.0.2.21", HOST_MAC)


def check_product(fabric, is_control):
    sessions = connect_speakers(fabric)
    start_keepalives(sessions.values(), 30)
    for (number, _), speaker in sessions.items():
        speaker.advertise_routes(OLD_ROUTE if number == 20 else NEW_ROUTE)
    require_condition(lambda: fabric.get_rack(HOST_MAC, "switch-1") == 920, "the host is imported")
    time.sleep(2)
    if not is_control:
        sessions[21, 1].close_connection()
    time.sleep(2)
    for reflector in (1, 2):
        sessions[20, reflector].withdraw_routes(OLD_ROUTE)
        time.sleep(0.02)
    locations = record_locations(fabric, HOST_MAC, "switch-1", 10)
    seconds, rack = locations[-1]
    fabric.check_true("switch-1 has the host in rack 921 within 1.5 s", rack == 921 and seconds < 1.5, f"(seconds, rack) during 10 s: {locations}")


run_scenario(check_product)
