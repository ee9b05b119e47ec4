#!/usr/bin/env python3
"""The broadcasts of other tenants in a rack must not use up the rate that a quiet tenant needs (K42). --control has one such tenant."""

import contextlib
import time

from harness.fabric import run_scenario
from harness.frames import encode_frame
from harness.guests import Guest, receive_all
from harness.system import BackgroundCall

BROADCAST_MAC, ETHER_TYPE, FRAME_COUNT = "ff:ff:ff:ff:ff:ff", 0x88B5, 60


def send_broadcasts(guests):
    senders = [(guest.open_packet_socket(), encode_frame(BROADCAST_MAC, guest.mac, ETHER_TYPE, bytes(50))) for guest in guests]
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        for sender, frame in senders * 4:
            with contextlib.suppress(OSError):
                sender.send(frame)
        time.sleep(0.001)


def run_test(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    flooders = [Guest(fabric, number, vni=100 + number).attach_and_wait(1) for number in range(1, 2 if is_control else 5)]
    sender, receiver = Guest(fabric, 8, vni=200).attach_and_wait(1), Guest(fabric, 9, vni=200).attach_and_wait(2)
    flood = BackgroundCall(lambda: send_broadcasts(flooders))
    time.sleep(3)
    output, port, received = sender.open_packet_socket(), receiver.open_packet_socket(), set()
    for number in range(FRAME_COUNT):
        output.send(encode_frame(BROADCAST_MAC, sender.mac, ETHER_TYPE, bytes([number]) * 50))
        received |= {frame[14] for frame in receive_all(port, 0.05 if number < FRAME_COUNT - 1 else 1) if frame[12:14] == ETHER_TYPE.to_bytes(2, "big")}
    fabric.check_equal("broadcasts of VNI 200 that arrive, at 20 per second", len(received), FRAME_COUNT)
    flood.process.terminate()


run_scenario(run_test)
