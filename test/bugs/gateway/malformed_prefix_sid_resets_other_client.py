#!/usr/bin/env python3
"""An UPDATE with a malformed Prefix-SID attribute does not reset another client's session (X3).

One speaker advertises a route whose Prefix-SID TLV overruns the attribute (RFC 8669 section 6). FRR is another client.
--control sends a well-formed Label-Index TLV.
"""
import time

from harness.fabric import run_scenario
from harness.frames import pack_hex
from harness.guests import Guest
from harness.speaker import Speaker, encode_attribute, encode_mac_route
from harness.system import require_condition
from harness.thirdparty import BridgedHost, FRRSwitch, Flow, build_underlay, send_gratuitous_arp


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, gateway={"segments": [100], "vteps": [{"address": "192.0.2.20", "rack": 900}]})
    build_underlay(fabric)
    fabric.start_nodes()
    guest, host = Guest(fabric, 1).attach_and_wait(1), BridgedHost(FRRSwitch(fabric, 20), 3)
    sender = Speaker(30, address="192.0.2.1")
    send_gratuitous_arp(host)
    require_condition(lambda: fabric.get_rack(host.mac, "switch-1") == 900, "the host behind FRR is imported", 20)
    time.sleep(3)
    log_offset, flow = len(fabric.read_log("reflector-1")), Flow(guest, host)
    value = pack_hex("010007" "00000000000001" if is_control else "0100ff00")
    sender.advertise_routes(encode_mac_route(sender.router_id, "02:00:00:00:05:05", labels=(200,)), attributes=encode_attribute(0xC0, 40, value))
    time.sleep(6)
    lost_count = flow.stop_sending()[0]
    reset_count = sum("closed" in line and "peer=192.0.2.20" in line for line in fabric.read_log("reflector-1")[log_offset:].splitlines())
    fabric.check_true("FRR keeps its session", reset_count == 0, f"{reset_count} resets in 6 s, {lost_count} of {len(flow.send_times)} datagrams to its host lost")


run_scenario(check_product)
