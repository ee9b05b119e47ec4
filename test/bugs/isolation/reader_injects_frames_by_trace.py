#!/usr/bin/env python3
"""A reader's certificate only queries, and a trace sends no frame (S11, O27, S1).

A reader calls /v1/trace twice with a unicast tunnel packet that has a copy ID: at the VM's switch, and then at any other one.
The VM then receives the reader's frame, with any source MAC, source IP and payload, in any tenant segment.
Cause: interceptMigratingFrame (internal/edge/forwarding/migration.go) calls RetainCopy for a packet with a copy ID although IsTracing is set.
traceNetwork.Send (internal/edge/trace.go) lets every datagram without a frame leave, so the second trace sends a real KindNack, which releases that copy.
--control traces the same packets without a copy ID.
"""
import base64
import struct
import time

from harness.deployment import run_scenario
from harness.frames import encode_frame, encode_ipv4, encode_udp, pack_ip
from harness.guards import KIND_UNICAST, call_tls_api, encode_datagram, encode_tunnel_fields
from harness.tap_guests import PORT, Guest
from harness.testbed import VNI


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2], 3: [2]})
    fabric.start_fabric()
    fabric.run_evpn("cert --dir pki --reader monitoring", 0, True)
    guest, neighbor = Guest(1).attach_device(fabric, 1), Guest(2).attach_device(fabric, 2)
    if not any(neighbor.can_reach(guest) for _ in range(30)):
        raise RuntimeError("the guests do not reach each other")
    fabric.check_equal("status of the reader's capture", call_tls_api(fabric, "reader-monitoring", "leaf-1", "capture", {"reader_id": 1, "rack": 1})[0], 403)
    payloads = [f"from a reader {number:02}".encode() for number in range(10)]
    for number, payload in enumerate(payloads):
        frame = encode_frame(guest.mac, neighbor.mac, 0x800, encode_ipv4(neighbor.ip, guest.ip, 17, encode_udp(PORT, PORT, payload)))
        copy_id = b"" if is_control else pack_ip("10.0.0.1") + struct.pack("!IQ", 3, number)
        for name, sender, source_rack in ("leaf-1", "10.0.0.2", 2), ("leaf-2", "10.0.0.1", 1):
            fields = encode_tunnel_fields(sender, source_rack) + struct.pack("!IQ", 1, 2**63 - 1) + copy_id
            datagram = encode_datagram(KIND_UNICAST, VNI, fields, frame)
            status, text = call_tls_api(fabric, "reader-monitoring", name, "trace", {"datagram": base64.b64encode(datagram).decode()})
            if number == 0:
                print(name, status, text.strip()[:200])
    time.sleep(0.5)
    fabric.check_equal("datagrams of the reader that the VM has received", [payload for payload in payloads if payload in guest.arrivals], [])


run_scenario(check_product)
