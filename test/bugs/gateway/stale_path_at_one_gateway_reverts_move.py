#!/usr/bin/env python3
"""One reflector's loss of a speaker with long-lived graceful restart does not move a host to an older location (X14, B3).

VTEP 20 advertises a host with MAC Mobility 0, and VTEP 21 with 1. reflector-1 loses its session to 21, and marks that path LLGR_STALE
after 2 s. reflector-2 keeps the live path. Speakers send a KEEPALIVE every 30 s. --control keeps the session.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.speaker import EVPN_FAMILY, Speaker, describe_vtep, encode_mac_route, encode_mobility, start_keepalives
from harness.system import require_condition
from harness.thirdparty import enable_vxlan, record_locations

HOST_MAC = "02:00:00:00:05:05"
OLD_ROUTE, NEW_ROUTE = encode_mac_route("192.0.2.20", HOST_MAC), encode_mac_route("192.0.2.21", HOST_MAC)
GRACEFUL_RESTART = b"\x40\x06\x00\x02" + EVPN_FAMILY + b"\x80"
LONG_LIVED_RESTART = b"\x47\x07" + EVPN_FAMILY + b"\x80" + (3600).to_bytes(3, "big")


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, reflector_count=2, gateway={"segments": [100], "vteps": [describe_vtep(20), describe_vtep(21)]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    Guest(fabric, 1).attach_and_wait(1)
    sessions = {(number, reflector): Speaker(number, reflector, GRACEFUL_RESTART + LONG_LIVED_RESTART) for number in (20, 21) for reflector in (1, 2)}
    for speaker in sessions.values():
        speaker.advertise_flooding()
    start_keepalives(sessions.values(), 30)
    for (number, _), speaker in sessions.items():
        speaker.advertise_routes(OLD_ROUTE if number == 20 else NEW_ROUTE, communities=encode_mobility(number - 20))
    time.sleep(3)
    require_condition(lambda: fabric.get_rack(HOST_MAC, "switch-1") == 921, "the host has moved")
    if not is_control:
        sessions[21, 1].close_connection()
    locations = record_locations(fabric, HOST_MAC, "switch-1", 12)
    fabric.check_true("the host stays in rack 921 at switch-1", [rack for _, rack in locations] == [921], f"(seconds, rack) during 12 s: {locations}")


run_scenario(check_product)
