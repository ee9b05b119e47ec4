#!/usr/bin/env python3
"""Two filtered speakers of one Ethernet segment get each other's type 4 route (X1; docs/standard-speakers.md: RT constraint).

Both have a filter for the route target of their tenant segment, and request that target and their ES-Import target by RT constraint.
A type 4 route has only the ES-Import target (RFC 7432 section 8.1.1), which route_targets cannot express. --control omits the filters.
"""
import struct

from harness.fabric import run_scenario
from harness.frames import pack_hex, pack_ip
from harness.speaker import EVPN_FAMILY, VXLAN_COMMUNITY, Speaker, encode_attribute, encode_mac_route, encode_route, encode_route_target, encode_sized_ip
from harness.system import require_condition, wait_until
from harness.testbed import ASN

ESI = pack_hex("03:44:38:39:ff:ff:01:00:00:01")
ES_IMPORT_TARGET = b"\6\2" + ESI[1:7]
CONSTRAINT_FAMILY, CONSTRAINT_CAPABILITY = pack_hex("000184"), pack_hex("010400010084")


def advertise_nlri(speaker, family, nlri, attributes=b""):
    speaker.send_update(
        encode_attribute(0x80, 14, family + b"\4" + pack_ip(speaker.router_id) + b"\0" + nlri)
        + encode_attribute(0x40, 1, b"\0") + encode_attribute(0x40, 2, b"") + encode_attribute(0x40, 5, struct.pack("!I", 100)) + attributes)


def encode_segment_route(speaker):
    return encode_route(4, speaker.router_id, ESI + encode_sized_ip(speaker.router_id))


def check_product(fabric, is_control):
    fabric.build_configs()
    if not is_control:
        fabric.configs["reflector-1"]["filters"] = [{"router_id": f"192.0.2.{number}", "route_targets": ["65000:100"]} for number in (21, 22)]
    fabric.start_nodes()
    speakers = [Speaker(number, capabilities=CONSTRAINT_CAPABILITY) for number in (21, 22)]
    for speaker in speakers:
        for target in (encode_route_target(), ES_IMPORT_TARGET):
            advertise_nlri(speaker, CONSTRAINT_FAMILY, struct.pack("!BI", 96, ASN) + target)
        advertise_nlri(speaker, EVPN_FAMILY, encode_segment_route(speaker), encode_attribute(0xC0, 16, ES_IMPORT_TARGET + VXLAN_COMMUNITY))
    for receiver, sender in (speakers, reversed(speakers)):
        mac_route = encode_mac_route(sender.router_id, "02:00:00:00:09:01", esi=ESI.hex())
        sender.advertise_routes(mac_route)
        require_condition(lambda: receiver.get_route(mac_route), f"{receiver.router_id} has the type 2 route of {sender.router_id}")
        has_route = bool(wait_until(lambda: receiver.get_route(encode_segment_route(sender)), 2))
        fabric.check_equal(f"{receiver.router_id} has the type 4 route of {sender.router_id}", has_route, True)


run_scenario(check_product)
