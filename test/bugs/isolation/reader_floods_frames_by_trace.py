#!/usr/bin/env python3
"""A reader's certificate only queries, and a trace sends no frame (S11, O27).

A reader makes one call of /v1/trace, with the tunnel packet by which one switch asks another to verify an IP. The frame that
follows the probe in that packet is then broadcast in the tenant segment, with any source and content.
Cause: ReceiveVerificationRequest (internal/edge/learning/verify.go) does not test IsTracing. It starts a real verification,
which floods the appended frame when the owner does not answer.
--control traces the same packet with a guest's MAC as its source.
"""
import base64
import struct
import time

from harness.deployment import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame, encode_ipv4, encode_udp
from harness.guards import KIND_UNICAST, call_tls_api, encode_datagram, encode_tunnel_fields
from harness.tap_guests import PORT, Guest
from harness.testbed import VNI

SEARCH_MAC, PAYLOAD = "be:ff:ff:00:00:00", b"from the reader."


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2], 3: [2]})
    fabric.start_fabric()
    fabric.run_evpn("cert --dir pki --reader monitoring", 0, True)
    owner, neighbor, observer = (Guest(rack).attach_device(fabric, rack) for rack in (1, 2, 3))
    if not any(neighbor.can_reach(owner) and owner.can_reach(observer) for _ in range(30)):
        raise RuntimeError("the guests do not reach each other")
    source_mac = neighbor.mac if is_control else SEARCH_MAC
    probe = encode_frame(owner.mac, source_mac, 0x806, encode_arp(1, source_mac, "169.254.255.1", "192.168.0.99", owner.mac))
    appended = encode_frame(BROADCAST_MAC, neighbor.mac, 0x800, encode_ipv4(neighbor.ip, "192.168.0.255", 17, encode_udp(PORT, PORT, PAYLOAD)))
    datagram = encode_datagram(KIND_UNICAST, VNI, encode_tunnel_fields("10.0.0.2", 2) + struct.pack("!IQ", 1, 2**63 - 1), probe + appended)
    print(call_tls_api(fabric, "reader-monitoring", "leaf-1", "trace", {"datagram": base64.b64encode(datagram).decode()}))
    time.sleep(3)
    fabric.check_equal("guests that have received the reader's frame", [guest.ip for guest in (owner, neighbor, observer) if PAYLOAD in guest.arrivals], [])


run_scenario(check_product)
