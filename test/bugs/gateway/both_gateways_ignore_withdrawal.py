#!/usr/bin/env python3
"""Two gateways with every session follow a host's withdrawal and its next location (X11, B3).

A host starts at VTEP 20 and moves to VTEP 21, which sends a MAC route and then a MAC/IP route. reflector-1 gets the route of VTEP 20
100 ms late, and reflector-2 gets both routes of VTEP 21 100 ms late, in one TCP segment. After 3 s, VTEP 21 withdraws the host, and
VTEP 20 learns it as a new one. Speakers send a KEEPALIVE every second. --control delays nothing.

"""
import contextlib
import socket
import time

from harness.fabric import run_scenario
from harness.speaker import encode_mac_route, encode_mobility
from harness.system import require_condition, start_thread
from harness.thirdparty import record_locations
from harness.two_gateways import connect_speakers

HOST_MAC, HOST_IP = "02:00:00:00:05:05", "192.168.0.55"
FIRST_ROUTE = encode_mac_route("192.0.2.20", HOST_MAC)
MOVED_ROUTES = [encode_mac_route("192.0.2.21", HOST_MAC), encode_mac_route("192.0.2.21", HOST_MAC, HOST_IP)]


def start_keepalives(speakers):
    def send_keepalives():
        while True:
            time.sleep(1)
            for speaker in speakers:
                with contextlib.suppress(OSError):
                    speaker.send_message(4, b"")

    start_thread(send_keepalives)


def set_corked(speaker, is_corked):
    """TCP_CORK holds the output of speaker for at most 200 ms, as the retransmission of a lost segment would."""
    speaker.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, is_corked)


def check_product(fabric, is_control):
    sessions = connect_speakers(fabric)
    start_keepalives(sessions.values())
    time.sleep(3)

    delayed = [] if is_control else [sessions[20, 1], sessions[21, 2]]
    for speaker in delayed:
        set_corked(speaker, True)
    for reflector in (1, 2):
        sessions[20, reflector].advertise_routes(FIRST_ROUTE)
    for route in MOVED_ROUTES:
        time.sleep(0.033)
        for reflector in (1, 2):
            sessions[21, reflector].advertise_routes(route, communities=encode_mobility(1))
    time.sleep(0.033)
    for speaker in delayed:
        set_corked(speaker, False)
    for reflector in (1, 2):
        sessions[20, reflector].withdraw_routes(FIRST_ROUTE)
    time.sleep(3)
    require_condition(lambda: fabric.get_rack(HOST_MAC, "switch-1") == 921, "the host is in rack 921")
    fabric.check_equal("IP of the host at switch-1 after 3 s", fabric.get_address(HOST_MAC, "switch-1")["ip"], HOST_IP)

    for reflector in (1, 2):
        sessions[21, reflector].withdraw_routes(*MOVED_ROUTES)
    time.sleep(0.3)
    for reflector in (1, 2):
        sessions[20, reflector].advertise_routes(FIRST_ROUTE)
    locations = record_locations(fabric, HOST_MAC, "switch-1", 22)
    is_prompt = locations[-1][1] == 920 and locations[-1][0] < 1
    fabric.check_true("switch-1 has the host in rack 920 within 1 s", is_prompt, f"(seconds, rack) during 22 s: {locations}")


run_scenario(check_product)
