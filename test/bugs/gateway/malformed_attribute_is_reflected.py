#!/usr/bin/env python3
"""An UPDATE with a malformed attribute is treated as withdrawn, and does not reset another client's session (X3).

One speaker advertises a route with a Tunnel Encapsulation attribute whose TLV overruns it
(RFC 9012 section 13), and then with an IPv6 extended community attribute of 19 bytes (RFC 7606 section 7.15).
FRR is another client. --control sends well-formed values.
"""
import time

from harness.fabric import run_scenario
from harness.frames import pack_hex, pack_ip
from harness.guests import Guest
from harness.speaker import Speaker, encode_attribute, encode_mac_route
from harness.system import require_condition
from harness.thirdparty import BridgedHost, FRRSwitch, Flow, build_underlay, send_gratuitous_arp

IPV6_ROUTE_TARGET = b"\0\2" + pack_ip("2001:db8::1") + b"\0\1"
# The values are (well-formed, malformed).
ATTRIBUTES = {23: (pack_hex("00080004" "080212b5"), pack_hex("00080020" "0101")), 25: (IPV6_ROUTE_TARGET, IPV6_ROUTE_TARGET[:19])}


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, gateway={"segments": [100], "vteps": [{"address": "192.0.2.20", "rack": 900}]})
    build_underlay(fabric)
    fabric.start_nodes()
    guest, host = Guest(fabric, 1).attach_and_wait(1), BridgedHost(FRRSwitch(fabric, 20), 3)
    sender, observer = Speaker(30, address="192.0.2.1"), Speaker(31, address="192.0.2.1")
    route = encode_mac_route(sender.router_id, "02:00:00:00:05:05", labels=(200,))
    send_gratuitous_arp(host)
    for type_code, (well_formed, malformed) in ATTRIBUTES.items():
        require_condition(lambda: fabric.get_rack(host.mac, "switch-1") == 900, "the host behind FRR is imported", 20)
        time.sleep(3)
        log_offset, flow = len(fabric.read_log("reflector-1")), Flow(guest, host, port=7000 + type_code)
        sender.advertise_routes(route, attributes=encode_attribute(0xC0, type_code, well_formed if is_control else malformed))
        time.sleep(6)
        lost_count = flow.stop_sending()[0]
        if not is_control:
            fabric.check_equal(f"the route with the malformed attribute {type_code} is reflected", bool(observer.get_route(route)), False)
        reset_count = sum("closed" in line and "peer=192.0.2.20" in line for line in fabric.read_log("reflector-1")[log_offset:].splitlines())
        fabric.check_true(f"FRR keeps its session (attribute {type_code})", reset_count == 0,
                          f"{reset_count} resets in 6 s, {lost_count} of {len(flow.send_times)} datagrams to its host lost")
        sender.withdraw_routes(route)


run_scenario(check_product)
