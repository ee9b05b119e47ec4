#!/usr/bin/env python3
"""A gateway whose sessions are delayed by over 20 s does not undo a move that the other gateway has imported (X14, B3).

The steps are those of delayed_session_reverts_move.py. --control delays the messages by 10 s.
"""
import contextlib
import queue
import time

from harness.fabric import run_scenario
from harness.speaker import encode_mac_route, encode_mobility
from harness.system import require_condition, start_thread
from harness.thirdparty import record_locations
from harness.two_gateways import connect_speakers

HOST_MAC, DELAY_SECONDS, CONTROL_DELAY_SECONDS = "02:00:00:00:05:05", 24, 10
OLD_ROUTE, NEW_ROUTE = encode_mac_route("192.0.2.20", HOST_MAC), encode_mac_route("192.0.2.21", HOST_MAC)


def delay_updates(speaker, delay):
    """KEEPALIVEs are periodic and identical, so delaying only the UPDATEs equals a constant delay of the session."""
    pending, send_update = queue.Queue(), speaker.send_update

    def send_pending():
        with contextlib.suppress(OSError):
            while True:
                due_at, attributes = pending.get()
                time.sleep(max(due_at - time.monotonic(), 0))
                send_update(attributes)

    speaker.send_update = lambda attributes: pending.put((time.monotonic() + delay, attributes))
    start_thread(send_pending)


def send_keepalives(speakers):
    with contextlib.suppress(OSError):
        while True:
            time.sleep(1)
            for speaker in speakers:
                speaker.send_message(4, b"")


def check_product(fabric, is_control):
    sessions = connect_speakers(fabric)
    start_thread(lambda: send_keepalives(sessions.values()))
    for reflector in (1, 2):
        sessions[20, reflector].advertise_routes(OLD_ROUTE)
    for number in (20, 21):
        delay_updates(sessions[number, 1], CONTROL_DELAY_SECONDS if is_control else DELAY_SECONDS)
    time.sleep(3)
    for reflector in (1, 2):
        sessions[21, reflector].advertise_routes(NEW_ROUTE, communities=encode_mobility(1))
        sessions[20, reflector].withdraw_routes(OLD_ROUTE)
    require_condition(lambda: fabric.get_rack(HOST_MAC, "switch-1") == 921, "the host has moved")
    locations = record_locations(fabric, HOST_MAC, "switch-1", DELAY_SECONDS + 1)
    fabric.check_true("the host stays in rack 921 at switch-1", [rack for _, rack in locations] == [921], f"(seconds, rack): {locations}")


run_scenario(check_product)
