"""A minimal iBGP speaker of EVPN routes."""

import contextlib
import socket
import struct
import threading
import time

from harness.frames import pack_hex, pack_ip
from harness.system import require_condition, start_thread
from harness.testbed import ASN, VNI

EVPN_FAMILY = b"\x00\x19\x46"
ZERO_ESI = "00" * 10
VXLAN_COMMUNITY = pack_hex("030c000000000008")


def encode_route_target(number=VNI):
    return struct.pack("!HHI", 2, ASN, number)


def encode_mobility(sequence, is_sticky=False):
    return struct.pack("!HBBI", 0x600, is_sticky, 0, sequence)


def encode_attribute(flags, type_code, value):
    if len(value) > 255:
        return struct.pack("!BBH", flags | 0x10, type_code, len(value)) + value
    return bytes([flags, type_code, len(value)]) + value


def encode_route(route_type, router_id, fields):
    """Return an NLRI with the RD router_id:VNI."""
    return bytes([route_type, 8 + len(fields)]) + b"\0\1" + pack_ip(router_id) + struct.pack("!H", VNI) + fields


def encode_sized_ip(ip):
    packed = pack_ip(ip) if ip else b""
    return bytes([8 * len(packed)]) + packed


def encode_discovery_route(router_id, esi, tag=0xFFFFFFFF, label=0):
    return encode_route(1, router_id, pack_hex(esi) + struct.pack("!I", tag) + label.to_bytes(3, "big"))


def encode_mac_route(router_id, mac, ip=None, esi=ZERO_ESI, labels=(VNI,)):
    fields = pack_hex(esi) + bytes(4) + b"\x30" + pack_hex(mac) + encode_sized_ip(ip)
    return encode_route(2, router_id, fields + b"".join(label.to_bytes(3, "big") for label in labels))


def get_route_key(route):
    """Return the type, RD and key fields of an NLRI (RFC 7432 section 7, RFC 9136 section 3.1)."""
    if route[0] == 1:
        return route[:1] + route[2:24]
    if route[0] == 2:
        return route[:1] + route[2:10] + route[20:32 + route[31] // 8]
    if route[0] == 5:
        return route[:1] + route[2:10] + route[20:25 + (len(route) - 28) // 2]
    return route


def split_routes(data):
    while data:
        yield data[:2 + data[1]]
        data = data[2 + data[1]:]


class Speaker:
    """An iBGP speaker with router ID 192.0.2.NUMBER that connects from 127.0.3.NUMBER."""

    def __init__(self, number, reflector=1, capabilities=b"", sends_end_of_rib=True, address=None):
        self.router_id = f"192.0.2.{number}"
        # routes maps a route key to (NLRI, attribute values by type code). advertisements lists every NLRI received.
        self.routes, self.advertisements = {}, []
        self.notification, self.is_closed, self.has_end_of_rib = None, False, False
        self.send_lock = threading.Lock()
        self.socket = socket.create_connection((address or f"127.0.0.{reflector}", 1790), source_address=(f"127.0.3.{number}", 0))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        capabilities = pack_hex("010400190046" "4104") + struct.pack("!I", ASN) + capabilities
        parameters = bytes([len(capabilities) + 2, 2, len(capabilities)]) + capabilities
        self.send_message(1, struct.pack("!BHH", 4, ASN, 0) + pack_ip(self.router_id) + parameters)
        self.send_message(4, b"")
        start_thread(self.read_messages)
        require_condition(lambda: self.has_end_of_rib, f"speaker {self.router_id} gets End-of-RIB")
        if sends_end_of_rib:
            self.withdraw_routes()

    def send_message(self, message_type, body):
        with self.send_lock:
            self.socket.sendall(b"\xff" * 16 + struct.pack("!HB", 19 + len(body), message_type) + body)

    def send_update(self, attributes):
        self.send_message(2, struct.pack("!HH", 0, len(attributes)) + attributes)

    def advertise_routes(self, *routes, communities=b"", attributes=b"", next_hop=None, as_path=b"", route_target=VNI):
        """communities and attributes are added to the route target ASN:route_target and the mandatory attributes."""
        hop = pack_ip(next_hop or self.router_id)
        self.send_update(
            encode_attribute(0x80, 14, EVPN_FAMILY + bytes([len(hop)]) + hop + b"\0" + b"".join(routes))
            + encode_attribute(0x40, 1, b"\0") + encode_attribute(0x40, 2, as_path) + encode_attribute(0x40, 5, struct.pack("!I", 100))
            + encode_attribute(0xC0, 16, encode_route_target(route_target) + VXLAN_COMMUNITY + communities) + attributes)

    def advertise_flooding(self, vtep=None):
        vtep = vtep or self.router_id
        pmsi = encode_attribute(0xC0, 22, b"\0\6" + VNI.to_bytes(3, "big") + pack_ip(vtep))
        self.advertise_routes(encode_route(3, self.router_id, bytes(4) + encode_sized_ip(vtep)), attributes=pmsi, next_hop=vtep)

    def withdraw_routes(self, *routes):
        self.send_update(encode_attribute(0x80, 15, EVPN_FAMILY + b"".join(routes)))

    def get_route(self, route):
        return self.routes.get(get_route_key(route))

    def list_routes(self, route_type):
        return [route for route, _ in list(self.routes.values()) if route[0] == route_type]

    def close_connection(self):
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)

    def read_messages(self):
        with contextlib.suppress(OSError):
            while len(header := self.socket.recv(19, socket.MSG_WAITALL)) == 19:
                length = struct.unpack("!H", header[16:18])[0] - 19
                body = self.socket.recv(length, socket.MSG_WAITALL) if length else b""
                if header[18] == 2:
                    self.apply_update(body[4:])
                elif header[18] == 3:
                    self.notification = tuple(body[:2])
        self.is_closed = True

    def apply_update(self, data):
        attributes = {}
        while data:
            start = 4 if data[0] & 0x10 else 3
            end = start + int.from_bytes(data[2:start], "big")
            attributes[data[1]], data = data[start:end], data[end:]
        if attributes.get(15, b"")[:3] == EVPN_FAMILY:
            self.has_end_of_rib |= attributes[15] == EVPN_FAMILY
            for route in split_routes(attributes[15][3:]):
                self.routes.pop(get_route_key(route), None)
        if attributes.get(14, b"")[:3] == EVPN_FAMILY:
            for route in split_routes(attributes[14][5 + attributes[14][3]:]):
                self.routes[get_route_key(route)] = (route, attributes)
                self.advertisements.append(route)


def describe_vtep(number, **settings):
    """Return the gateway.vteps entry of Speaker(number), with the rack ID 900 + number."""
    return {"address": f"192.0.2.{number}", "rack": 900 + number, "sources": ["127.0.3.0/24"], **settings}


def start_keepalives(speakers, interval):
    def send_keepalives():
        while True:
            time.sleep(interval)
            for speaker in speakers:
                with contextlib.suppress(OSError):
                    speaker.send_message(4, b"")

    start_thread(send_keepalives)
