#!/usr/bin/env python3
"""A filtered speaker that reconnects gets the withdrawal of a type 4 route whose ES-Import target has changed in the last 30 s (X7).

While the speaker restarts gracefully, the other speaker of its Ethernet segment changes the ES-Import target, and withdraws the route.
--control withdraws the route without the change.
"""
import struct

from harness.fabric import run_scenario
from harness.frames import pack_hex, pack_ip
from harness.speaker import EVPN_FAMILY, VXLAN_COMMUNITY, Speaker, encode_attribute, encode_route, encode_sized_ip
from harness.system import require_condition, wait_until

ESI = pack_hex("03:44:38:39:ff:ff:01:00:00:01")
ES_IMPORT_TARGET, OTHER_ES_IMPORT_TARGET = b"\6\2" + ESI[1:7], b"\6\2" + pack_hex("44:38:39:ff:ff:02")
# A restart time of 120 s, with forwarding state for EVPN.
GRACEFUL_RESTART = pack_hex("4006" "0078" "00194680")


class RecordingSpeaker(Speaker):
    def __init__(self, number):
        self.updates = []
        super().__init__(number, capabilities=GRACEFUL_RESTART, sends_end_of_rib=False)

    def apply_update(self, data):
        self.updates.append(data)
        super().apply_update(data)


def advertise_segment_route(speaker, target):
    route = encode_route(4, speaker.router_id, ESI + encode_sized_ip(speaker.router_id))
    speaker.send_update(
        encode_attribute(0x80, 14, EVPN_FAMILY + b"\4" + pack_ip(speaker.router_id) + b"\0" + route)
        + encode_attribute(0x40, 1, b"\0") + encode_attribute(0x40, 2, b"") + encode_attribute(0x40, 5, struct.pack("!I", 100))
        + encode_attribute(0xC0, 16, target + VXLAN_COMMUNITY))
    return route


def check_product(fabric, is_control):
    fabric.build_configs()
    fabric.configs["reflector-1"]["filters"] = [{"router_id": "192.0.2.21", "route_targets": ["65000:100"]}]
    fabric.start_nodes()
    filtered, sender, unfiltered = RecordingSpeaker(21), Speaker(30), Speaker(31)
    advertise_segment_route(filtered, ES_IMPORT_TARGET)
    filtered.withdraw_routes()  # End-of-RIB
    route = advertise_segment_route(sender, ES_IMPORT_TARGET)
    require_condition(lambda: filtered.get_route(route) and unfiltered.get_route(route), "the route is reflected")
    filtered.close_connection()
    require_condition(lambda: "session with a standard speaker closed" in fabric.read_log("reflector-1"), "the session is closed")
    if not is_control:
        advertise_segment_route(sender, OTHER_ES_IMPORT_TARGET)
    sender.withdraw_routes(route)
    require_condition(lambda: not unfiltered.get_route(route), "the route is withdrawn")
    filtered = RecordingSpeaker(21)
    advertise_segment_route(filtered, ES_IMPORT_TARGET)
    fabric.check_equal("the speaker gets the withdrawal", wait_until(lambda: any(route in update for update in filtered.updates), 2), True)


run_scenario(check_product)
