#!/usr/bin/env python3
"""B3, H1: an unmanaged guest gets the unicast reply to its very first frame, as a DHCP client needs.

--control attaches managed guests, whose routes precede their frames.
"""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_frame
from harness.guests import Guest, receive_all
from harness.system import start_thread

ETHER_TYPE, GUEST_COUNT = 0x88B5, 6


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    server = Guest(fabric, 1).attach_and_wait(1)
    responder = server.open_packet_socket()

    def answer_requests():
        while frame := responder.recv(2048):
            if frame[14:21] == b"request":
                responder.send(encode_frame(frame[6:12].hex(":"), server.mac, ETHER_TYPE, b"reply"))

    start_thread(answer_requests)
    reply_counts = []
    for index in range(GUEST_COUNT):
        guest = Guest(fabric, 10 + index, has_ipv4=False)
        guest.attach_to(2, managed=is_control)
        time.sleep(1)
        capture = guest.open_packet_socket()
        guest.send_frame(encode_frame(BROADCAST_MAC, guest.mac, ETHER_TYPE, b"request"))
        reply_counts.append(sum(frame[14:19] == b"reply" for frame in receive_all(capture, 0.5)))
    fabric.check_equal("replies that each guest receives", reply_counts, [1] * GUEST_COUNT)


run_scenario(check_product)
