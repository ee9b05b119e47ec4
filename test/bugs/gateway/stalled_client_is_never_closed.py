#!/usr/bin/env python3
"""A client that reads nothing is closed after 8 minutes, also while routes change (X6). The script takes 9.5 minutes.

The client stops reading, and another speaker advertises more routes than the connection's buffers hold. One route then changes
every 20 s. --control changes no route.
"""
import socket
import struct
import time

from harness.fabric import run_scenario
from harness.frames import pack_hex, pack_ip
from harness.speaker import Speaker, encode_mac_route, encode_mobility
from harness.system import require_condition
from harness.testbed import ASN

OBSERVATION_SECONDS = 560


def encode_message(message_type, body=b""):
    return b"\xff" * 16 + struct.pack("!HB", 19 + len(body), message_type) + body


def check_product(fabric, is_control):
    fabric.build_configs()
    fabric.start_nodes()

    def get_peer_count():
        return fabric.get_status("reflector-1")["detail"]["standard"]["peer_count"]

    source = Speaker(20, sends_end_of_rib=False)
    for first in range(0, 300000, 100):
        source.advertise_routes(*(encode_mac_route(source.router_id, f"02{number:010x}") for number in range(first, first + 100)))
    source.withdraw_routes()
    time.sleep(2)
    stalled = socket.create_connection(("127.0.0.1", 1790), source_address=("127.0.3.21", 0))
    capabilities = pack_hex("010400190046" "4104") + struct.pack("!I", ASN)
    parameters = bytes([len(capabilities) + 2, 2, len(capabilities)]) + capabilities
    stalled.sendall(encode_message(1, struct.pack("!BHH", 4, ASN, 90) + pack_ip("192.0.2.21") + parameters) + encode_message(4))
    require_condition(lambda: get_peer_count() == 2, "both sessions are established")
    start, change_count = time.monotonic(), 0
    while (elapsed := time.monotonic() - start) < OBSERVATION_SECONDS and get_peer_count() == 2:
        if elapsed > 20 * (change_count + 1):
            change_count += 1
            stalled.sendall(encode_message(4))
            if not is_control:
                source.advertise_routes(encode_mac_route(source.router_id, "02:ff:00:00:00:01"), communities=encode_mobility(change_count))
        time.sleep(1)
    fabric.check_equal(f"sessions after {elapsed:.0f} s without a read", get_peer_count(), 1)


run_scenario(check_product)
