#!/usr/bin/env python3
"""A route that graceful restart retains at one gateway does not move a host back to its older location (X14, B3).

reflector-1 loses its session to VTEP 20, and retains the routes. VTEP 20 withdraws a host at reflector-2, and 1.5 s later VTEP 21
advertises it without MAC Mobility, at reflector-2 50 ms before reflector-1. VTEP 20 reconnects to reflector-1 with its forwarding
state, and sends End-of-RIB after 4 s. --control sends End-of-RIB at once.

"""
import contextlib
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.speaker import EVPN_FAMILY, Speaker, describe_vtep, encode_mac_route
from harness.system import require_condition, start_thread
from harness.thirdparty import enable_vxlan, record_locations

HOST_MAC = "02:00:00:00:05:05"
OLD_ROUTE, NEW_ROUTE = encode_mac_route("192.0.2.20", HOST_MAC), encode_mac_route("192.0.2.21", HOST_MAC)
GRACEFUL_RESTART = b"\x40\x06\x00\x78" + EVPN_FAMILY + b"\x80"


def start_keepalives(sessions):
    def send_keepalives():
        while True:
            time.sleep(1)
            for speaker in list(sessions.values()):
                with contextlib.suppress(OSError):
                    speaker.send_message(4, b"")

    start_thread(send_keepalives)


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, reflector_count=2, gateway={"segments": [100], "vteps": [describe_vtep(20), describe_vtep(21)]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    Guest(fabric, 1).attach_and_wait(1)
    sessions = {(number, reflector): Speaker(number, reflector, GRACEFUL_RESTART) for number in (20, 21) for reflector in (1, 2)}
    for speaker in sessions.values():
        speaker.advertise_flooding()
    start_keepalives(sessions)
    for reflector in (1, 2):
        sessions[20, reflector].advertise_routes(OLD_ROUTE)
    time.sleep(3)
    require_condition(lambda: fabric.get_rack(HOST_MAC, "switch-1") == 920, "the host is in rack 920")

    sessions[20, 1].close_connection()
    time.sleep(0.5)
    sessions[20, 2].withdraw_routes(OLD_ROUTE)
    time.sleep(1.5)
    for reflector in (2, 1):
        sessions[21, reflector].advertise_routes(NEW_ROUTE)
        time.sleep(0.05)
    time.sleep(2)
    require_condition(lambda: fabric.get_rack(HOST_MAC, "switch-1") == 921, "the host is in rack 921")

    speaker = sessions[20, 1] = Speaker(20, 1, GRACEFUL_RESTART, sends_end_of_rib=False)
    speaker.advertise_flooding()

    def send_end_of_rib():
        time.sleep(0 if is_control else 4)
        speaker.withdraw_routes()

    start_thread(send_end_of_rib)
    locations = record_locations(fabric, HOST_MAC, "switch-1", 10)
    fabric.check_true("the host stays in rack 921 at switch-1", [rack for _, rack in locations] == [921], f"(seconds, rack) during 10 s: {locations}")


run_scenario(check_product)
