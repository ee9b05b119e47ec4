#!/usr/bin/env python3
"""MAC Mobility does not decide the best path of a type 5 route for a subnet, so LOCAL_PREF selects the border router.

With --control, neither path has that community.
"""
import struct
import time

from harness.fabric import run_scenario
from harness.frames import pack_hex, pack_ip
from harness.guest_helpers import take_control_flag
from harness.speaker import EVPN_FAMILY, VXLAN_COMMUNITY, Speaker, encode_attribute, encode_mobility, encode_route, encode_route_target
from harness.testbed import VNI

IS_CONTROL = take_control_flag()


def advertise_prefix(speaker, route, local_preference, communities):
    speaker.send_update(
        encode_attribute(0x80, 14, EVPN_FAMILY + b"\4" + pack_ip(speaker.router_id) + b"\0" + route) + encode_attribute(0x40, 1, b"\0")
        + encode_attribute(0x40, 2, b"") + encode_attribute(0x40, 5, struct.pack("!I", local_preference))
        + encode_attribute(0xC0, 16, encode_route_target() + VXLAN_COMMUNITY + pack_hex("0603020000000001") + communities))


def check_product(fabric, is_control):
    fabric.build_configs()
    fabric.start_nodes()
    primary, backup, client = Speaker(1), Speaker(2), Speaker(3)
    route = encode_route(5, "192.0.2.100", bytes(14) + bytes([24]) + pack_ip("198.51.100.0") + bytes(4) + VNI.to_bytes(3, "big"))
    advertise_prefix(primary, route, 200, b"")
    advertise_prefix(backup, route, 100, b"" if IS_CONTROL else encode_mobility(1))
    time.sleep(1)
    fabric.check_equal("LOCAL_PREF of the reflected path", int.from_bytes(client.get_route(route)[1][5], "big"), 200)


run_scenario(check_product)
