#!/usr/bin/env python3
"""Whatever a reader calls, no guest receives a frame of the caller's, and no table changes (S11, O27).

Every operation of api/openapi.json gets generated bodies on every node, with values that the fabric knows. The traces carry a marker.
No bug is known: this guards the rule. --control makes no generated call.
"""
import base64
import collections
import json
import os
import random
import struct
import time

from harness.deployment import require_condition, run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame, encode_ipv4, encode_udp, pack_ip
from harness.guards import call_tls_api, encode_datagram, encode_tunnel_fields
from harness.guests import receive_all
from harness.routed import add_network, attach_guest

MARKER, CALL_COUNT, TRACE_COUNT = b"frame of a reader", 6, 400
GATEWAY_MAC, SEARCH_MAC, KIND_LINK_FRAME, KIND_UNICAST, KIND_BROADCAST = "be:00:00:00:00:01", "be:ff:ff:00:00:00", 1, 2, 3
with open(os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../api/openapi.json")) as file:
    SPECIFICATION = json.load(file)


class BodyGenerator:
    def __init__(self, guests):
        self.random, self.guests = random.Random(1), guests

    def draw_datagram(self):
        choose = self.random.choice
        source, destination = choose(self.guests), choose(self.guests)
        frame = encode_frame(choose([destination.mac, GATEWAY_MAC, BROADCAST_MAC, "02:00:00:00:09:09"]), source.mac, 0x800,
                             encode_ipv4(source.ip, choose([destination.ip, "10.0.1.1", "10.0.2.99"]), 17, encode_udp(9000, 9000, MARKER)))
        if self.random.randrange(4) == 0:
            sender = choose([SEARCH_MAC, source.mac])
            frame = encode_frame(choose([destination.mac, BROADCAST_MAC]), sender, 0x806, encode_arp(1, sender, destination.ip, "10.0.1.99", destination.mac)) + frame
        kind, rack = choose([KIND_LINK_FRAME, KIND_UNICAST, KIND_UNICAST, KIND_BROADCAST]), choose([1, 2])
        fields = struct.pack("!I", rack) if kind == KIND_LINK_FRAME else encode_tunnel_fields(choose(["10.0.0.1", "10.0.0.2"]), choose([1, 2, 3]))
        if kind == KIND_UNICAST:
            fields += struct.pack("!IQ", rack, choose([1, 2**63 - 1])) + choose([b"", pack_ip(choose(["10.0.0.1", "10.0.0.2"])) + struct.pack("!IQ", choose([0, 3]), 1)])
        elif kind == KIND_BROADCAST:
            fields += struct.pack("!I", rack)
        return base64.b64encode(encode_datagram(kind, source.vni, fields, frame)).decode()

    def draw_value(self, schema, name, guest):
        choose = self.random.choice
        if "$ref" in schema:
            return self.draw_value(SPECIFICATION["components"]["schemas"][schema["$ref"].split("/")[-1]], name, guest)
        if "properties" in schema:
            return {key: self.draw_value(value, key, guest) for key, value in schema["properties"].items()
                    if key in ("datagram", "timeout_s", "size") or self.random.randrange(5) < (4 if key in ("rack", "vni", "mac") else 1)}
        if name == "datagram":
            return self.draw_datagram()
        known = {"rack": guest.rack, "vni": guest.vni, "mac": guest.mac, "ip": guest.ip, "network": "blue", "size": 1000, "timeout_s": 0.01}
        return known.get(name, {"boolean": True, "integer": choose([1, 2]), "number": 0.01, "array": [], "object": {}}.get(str(schema.get("type")), ""))

    def draw_body(self, operation):
        schema = operation.get("requestBody", {}).get("content", {}).get("application/json", {}).get("schema", {"properties": {}})
        return self.draw_value(schema, "", self.random.choice(self.guests))


def read_tables(fabric):
    tables = {}
    for name in fabric.list_nodes("reflectors", "switches"):
        tables[name] = [fabric.call_api(name, path, {"limit": 100}) for path in ("networks", "routes", "addresses", "bindings")]
    for name in ("racks-1", "racks-2"):
        tables[name] = [[vm[key] for key in ("mac", "vni", "state", "sequence")] for vm in fabric.call_api(name, "vm/list")]
    return tables


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    fabric.run_evpn("cert --dir pki --reader monitoring", 0, True)
    add_network(fabric, "blue", 5001, [101, 102])
    guests = [attach_guest(fabric, 10 + index, 1 + index % 2, 101 + index // 2) for index in range(4)]
    for guest in guests[1:]:
        require_condition(lambda: guests[0].count_ping_replies(guest.ip, 1) == 1, f"{guest.ip} answers")
    time.sleep(2)
    tables, generator, accepted_counts = read_tables(fabric), BodyGenerator(guests), collections.Counter()
    receivers = [guest.open_packet_socket() for guest in guests]
    for path, methods in {} if is_control else SPECIFICATION["paths"].items():
        # A watch does not end.
        for name in fabric.list_nodes() if "post" in methods and not path.endswith("/watch") else []:
            for _ in range(TRACE_COUNT if path == "/v1/trace" and name.startswith("leaf") else CALL_COUNT):
                status, text = call_tls_api(fabric, "reader-monitoring", name, path.removeprefix("/v1/"), generator.draw_body(methods["post"]))
                accepted_counts[path] += status == 200
                if status == 403 or status != 200 and '"unsupported"' in text:
                    break
    time.sleep(3)
    print("accepted calls:", +accepted_counts)
    fabric.check_true("the nodes have accepted many calls", is_control or len(+accepted_counts) >= 18 and accepted_counts["/v1/trace"] >= TRACE_COUNT / 4)
    fabric.check_equal("frames of the reader at the guests", [sum(MARKER in frame for frame in receive_all(receiver, 0.1)) for receiver in receivers], [0] * len(guests))
    fabric.check_equal("nodes whose tables have changed", [name for name, table in read_tables(fabric).items() if table != tables[name]], [])


run_scenario(check_product)
