#!/usr/bin/env python3
"""A gateway whose sessions are delayed by 2.5 s does not undo a move that the other gateway has imported (X14, B3).

Every message from the speakers to reflector-1 is delayed, in order. Speakers send a KEEPALIVE every second, as with the documented timers.
--control delays nothing.
"""
import contextlib
import queue
import time

from harness.fabric import run_scenario
from harness.speaker import encode_mac_route, encode_mobility, start_keepalives
from harness.system import require_condition, start_thread
from harness.thirdparty import record_locations
from harness.two_gateways import connect_speakers

HOST_MAC = "02:00:00:00:05:05"
OLD_ROUTE, NEW_ROUTE = encode_mac_route("192.0.2.20", HOST_MAC), encode_mac_route("192.0.2.21", HOST_MAC)


def delay_messages(speaker, delay):
    pending, send_message = queue.Queue(), speaker.send_message

    def send_pending():
        with contextlib.suppress(OSError):
            while True:
                due_at, message = pending.get()
                time.sleep(max(due_at - time.monotonic(), 0))
                send_message(*message)

    speaker.send_message = lambda *message: pending.put((time.monotonic() + delay, message))
    start_thread(send_pending)


def check_product(fabric, is_control):
    sessions = connect_speakers(fabric)
    start_keepalives(sessions.values(), 1)
    for reflector in (1, 2):
        sessions[20, reflector].advertise_routes(OLD_ROUTE)
    for number in (20, 21):
        delay_messages(sessions[number, 1], 0 if is_control else 2.5)
    time.sleep(4.5)
    for reflector in (1, 2):
        sessions[21, reflector].advertise_routes(NEW_ROUTE, communities=encode_mobility(1))
        sessions[20, reflector].withdraw_routes(OLD_ROUTE)
    require_condition(lambda: fabric.get_rack(HOST_MAC, "switch-1") == 921, "the host has moved")
    locations = record_locations(fabric, HOST_MAC, "switch-1", 6)
    fabric.check_true("the host stays in rack 921 at switch-1", [rack for _, rack in locations] == [921], f"(seconds, rack): {locations}")


run_scenario(check_product)
