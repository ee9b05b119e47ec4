#!/usr/bin/env python3
"""A port with --ips drops each forbidden frame in each encapsulation, counts it, and passes the permitted ones.

Observers in its rack and in another look for a marker behind each packet. After 'vm update --ips ""' they must get the
forbidden frames too, which shows that the policy has dropped them. --control omits the forbidden frames.
"""
import collections
import socket
import struct

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame, encode_udp, pack_hex, pack_ip
from harness.guests import Guest, InterfaceGuest, receive_all
from harness.system import require_condition

OWN_IPV4, OWN_IPV6, OTHER_IPV4, OTHER_IPV6, OTHER_MAC = "192.168.0.100", "fd00::100", "192.168.0.77", "fd00::77", "02:00:00:00:07:07"
ARP, RARP, IPV4, IPV6, UDP, ICMPV6 = 0x806, 0x8035, 0x800, 0x86DD, 17, 58
SNAP, SO_RCVBUFFORCE = "snap", 33
# Each element is the TPID and TCI of a tag, or SNAP.
ENCAPSULATIONS = {
    "untagged": [], "802.1Q": [(0x8100, 5)], "priority tag": [(0x8100, 0xA000)], "802.1ad": [(0x88A8, 7), (0x8100, 5)],
    "two priority tags": [(0x88A8, 0), (0x8100, 0)], "0x9100": [(0x9100, 5)], "12 tags": [(0x8100, 0), (0x88A8, 0)] * 6,
    "SNAP": [SNAP], "tag and SNAP": [(0x8100, 0), SNAP], "SNAP and tag": [SNAP, (0x8100, 0)],
}
# Each element is the protocol number of an extension header, and its bytes after the next-header field.
PADDED_HEADER = bytes([0, 1, 4, 0, 0, 0, 0])
EXTENSIONS = {
    "": [], ", hop-by-hop": [(0, PADDED_HEADER)], ", routing": [(43, bytes(7))], ", authentication": [(51, bytes([4]) + bytes(22))],
    ", 20 destination options": [(60, PADDED_HEADER)] * 20,
}
FIRST_FRAGMENT, ATOMIC_FRAGMENT, LATER_FRAGMENT = ((44, struct.pack("!BHI", 0, field, 1)) for field in (1, 0, 16))


def encapsulate(source, layers, ether_type, payload):
    for layer in reversed(layers):
        if layer == SNAP:
            payload = b"\xaa\xaa\x03\0\0\0" + struct.pack("!H", ether_type) + payload
            ether_type = len(payload)
        else:
            ether_type, payload = layer[0], struct.pack("!HH", layer[1], ether_type) + payload
    return encode_frame(BROADCAST_MAC, source, ether_type, payload)


def build_ipv4(source, protocol, payload, options=b"", fragment=0):
    header = struct.pack("!BBHHHBBH", 0x45 + len(options) // 4, 0, 20 + len(options) + len(payload), 0, fragment, 255, protocol, 0)
    return IPV4, header + pack_ip(source) + pack_ip("255.255.255.255") + options + payload


def build_ipv6(source, protocol, payload, headers=()):
    for number, body in reversed(headers):
        protocol, payload = number, bytes([protocol]) + body + payload
    return IPV6, struct.pack("!IHBB", 6 << 28, len(payload), protocol, 255) + pack_ip(source) + pack_ip("ff02::1") + payload


def encode_nd(message_type, target, *link_options):
    flags = 0x20 if message_type == 136 else 0
    return bytes([message_type, 0, 0, 0, flags, 0, 0, 0]) + pack_ip(target) + b"".join(bytes([kind, 1]) + pack_hex(mac) for kind, mac in link_options)


def list_ipv4_cases(mac):
    """Yield the name, the reason of the drop or None, and the EtherType with the payload."""
    unused_ip, data = "192.168.0.250", encode_udp(7000, 7000, bytes(8))
    for name, reason, ether_type, body in [
        ("ARP request", None, ARP, encode_arp(1, mac, OWN_IPV4, unused_ip)),
        ("ARP probe", None, ARP, encode_arp(1, mac, "0.0.0.0", unused_ip)),
        ("foreign ARP request", "neighbor_claim", ARP, encode_arp(1, mac, OTHER_IPV4, unused_ip)),
        ("foreign gratuitous ARP", "neighbor_claim", ARP, encode_arp(2, mac, OTHER_IPV4, OTHER_IPV4, mac)),
        ("foreign ARP of hardware type 6", "neighbor_claim", ARP, b"\0\6" + encode_arp(1, mac, OTHER_IPV4, unused_ip)[2:]),
        ("ARP with a foreign MAC", "neighbor_claim", ARP, encode_arp(1, OTHER_MAC, OWN_IPV4, unused_ip)),
        ("RARP with a foreign IP", "neighbor_claim", RARP, encode_arp(3, mac, OTHER_IPV4, unused_ip, mac)),
        ("RARP with a foreign MAC", "neighbor_claim", RARP, encode_arp(3, OTHER_MAC, "0.0.0.0", unused_ip, OTHER_MAC)),
    ]:
        yield name, reason, (ether_type, body)
    for suffix, options in {"": b"", ", options": b"\1" * 40}.items():
        for name, reason, source, protocol, body, fragment in [
            ("IPv4", None, OWN_IPV4, UDP, data, 0),
            ("later IPv4 fragment", None, OWN_IPV4, UDP, encode_udp(67, 68, b""), 2),
            ("DHCP client", None, "0.0.0.0", UDP, encode_udp(68, 67, bytes(240)), 0),
            ("IGMP without an address", None, "0.0.0.0", 2, b"\x16" + bytes(7), 0),
            ("foreign IPv4", "source_ip", OTHER_IPV4, UDP, data, 0),
            ("foreign IPv4 fragment", "source_ip", OTHER_IPV4, UDP, data, 2),
            ("foreign DHCP client", "source_ip", OTHER_IPV4, UDP, encode_udp(68, 67, b""), 0),
            ("foreign ICMP redirect", "source_ip", OTHER_IPV4, 1, b"\5" + bytes(35), 0),
            ("IPv4 data without an address", "source_ip", "0.0.0.0", UDP, data, 0),
            ("DHCP server", "dhcp_server", OWN_IPV4, UDP, encode_udp(67, 68, b""), 0),
            ("DHCP server on another port", "dhcp_server", "0.0.0.0", UDP, encode_udp(68, 68, b""), 0),
            ("fragmented DHCP server", "dhcp_server", OWN_IPV4, UDP, encode_udp(67, 68, b""), 0x2000),
            ("ICMP router advertisement", "router_advertisement", OWN_IPV4, 1, b"\x09" + bytes(15), 0),
            ("IPv4 fragment without ports", "malformed", OWN_IPV4, UDP, b"", 0x2000),
        ]:
            yield name + suffix, reason, build_ipv4(source, protocol, body, options, fragment)


def list_ipv6_cases(mac, link_local_ip):
    """Like list_ipv4_cases."""
    unused_ip, data, advertisement = "fd00::250", encode_udp(7000, 7000, bytes(8)), b"\x86" + bytes(15)
    for suffix, headers in EXTENSIONS.items():
        for name, reason, source, protocol, body, *fragment in [
            ("IPv6", None, OWN_IPV6, UDP, data),
            ("link-local IPv6", None, link_local_ip, UDP, data),
            ("first IPv6 fragment", None, OWN_IPV6, UDP, data, FIRST_FRAGMENT),
            ("DAD", None, "::", ICMPV6, encode_nd(135, unused_ip)),
            ("MLD without an address", None, "::", ICMPV6, b"\x8f" + bytes(7)),
            ("router solicitation", None, "::", ICMPV6, b"\x85" + bytes(7)),
            ("neighbor advertisement", None, link_local_ip, ICMPV6, encode_nd(136, OWN_IPV6, (2, mac))),
            ("DHCPv6 client", None, link_local_ip, UDP, encode_udp(546, 547, b"")),
            ("foreign IPv6", "source_ip", OTHER_IPV6, UDP, data),
            ("foreign link-local IPv6", "source_ip", "fe80::1", UDP, data),
            ("foreign IPv6 fragment", "source_ip", OTHER_IPV6, UDP, data, LATER_FRAGMENT),
            ("IPv6 data without an address", "source_ip", "::", UDP, data),
            ("foreign solicitation", "neighbor_claim", OTHER_IPV6, ICMPV6, encode_nd(135, unused_ip, (1, mac))),
            ("solicitation with a foreign MAC", "neighbor_claim", OWN_IPV6, ICMPV6, encode_nd(135, unused_ip, (1, OTHER_MAC))),
            ("advertisement of a foreign target", "neighbor_claim", OWN_IPV6, ICMPV6, encode_nd(136, OTHER_IPV6, (2, mac))),
            ("advertisement of a foreign target without a MAC", "neighbor_claim", OWN_IPV6, ICMPV6, encode_nd(136, OTHER_IPV6)),
            ("advertisement with a foreign MAC", "neighbor_claim", OWN_IPV6, ICMPV6, encode_nd(136, OWN_IPV6, (2, OTHER_MAC))),
            ("DHCPv6 server", "dhcp_server", link_local_ip, UDP, encode_udp(547, 546, b"")),
            ("fragmented DHCPv6 server", "dhcp_server", link_local_ip, UDP, encode_udp(7000, 546, b""), FIRST_FRAGMENT),
            ("router advertisement", "router_advertisement", link_local_ip, ICMPV6, advertisement),
            ("redirect", "router_advertisement", link_local_ip, ICMPV6, b"\x89" + bytes(39)),
            ("advertisement with two MACs", "malformed", OWN_IPV6, ICMPV6, encode_nd(136, OWN_IPV6, (2, OTHER_MAC), (2, mac))),
            ("router advertisement in an atomic fragment", "malformed", link_local_ip, ICMPV6, advertisement, ATOMIC_FRAGMENT),
            ("IPv6 fragment without its protocol", "malformed", link_local_ip, 60, bytes([ICMPV6, 1]) + bytes(6), FIRST_FRAGMENT),
            ("IPv4-mapped source", "malformed", "::ffff:" + OWN_IPV4, UDP, data),
        ]:
            yield name + suffix, reason, build_ipv6(source, protocol, body, headers + fragment)


def find_received(sender, receivers, cases):
    """Send each frame of cases, and return for each receiver the names of those that it gets."""
    markers = {b"MARK" + struct.pack("!I", index): case for index, case in enumerate(cases)}
    received = [set() for _ in receivers]
    for index, (marker, (_, _, frame)) in enumerate(markers.items(), 1):
        sender.send_frame(frame + marker)
        if index % 20 == 0 or index == len(markers):
            for names, receiver in zip(received, receivers):
                frames = receive_all(receiver, 1 if index == len(markers) else 0.015)
                names.update(markers[frame[-8:]][0] for frame in frames if frame[-8:] in markers)
    return received


def check_sender(fabric, is_control, sender, observers):
    link_local_ip = f"fe80::ff:fe00:1{sender.mac[-2:]}"
    cases = [(f"{name} ({encapsulation})", reason, encapsulate(sender.mac, layers, *content))
             for name, reason, content in [*list_ipv4_cases(sender.mac), *list_ipv6_cases(sender.mac, link_local_ip)]
             for encapsulation, layers in ENCAPSULATIONS.items() if not (is_control and reason)]
    forbidden, permitted = ({name for name, reason, _ in cases if bool(reason) == is_forbidden} for is_forbidden in (True, False))
    sender.attach_to(1, managed=True, ips=[OWN_IPV4, OWN_IPV6])
    fabric.require_vm_state(1, sender.mac, "durable")
    receivers = [observer.open_packet_socket() for observer in observers]
    for receiver in receivers:
        receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 23)
    for rack, names in enumerate(find_received(sender, receivers, cases), 1):
        fabric.check_equal(f"of {len(forbidden)} forbidden frames, those in rack {rack}", sorted(names & forbidden), [])
        fabric.check_equal(f"of {len(permitted)} permitted frames, those missing in rack {rack}", sorted(permitted - names), [])
    fabric.check_equal("drops", fabric.list_vms(1, mac=sender.mac, vni=100)[0].get("drops", {}), collections.Counter(reason for _, reason, _ in cases if reason))
    fabric.run_vm_command("update", 1, sender.mac, "--ips", "")
    fabric.check_equal("frames missing without --ips", sorted((forbidden | permitted) - find_received(sender, receivers[:1], cases)[0]), [])
    sender.detach_from_rack()


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    observers = [Guest(fabric, rack).attach_and_wait(rack, managed=True) for rack in (1, 2)]
    for sender in Guest(fabric, 3, has_ipv4=False), InterfaceGuest(fabric, 4, "vm4", has_ipv4=False):
        check_sender(fabric, is_control, sender, observers)
        require_condition(lambda: fabric.get_rack(sender.mac) is None, f"{sender.mac} is withdrawn")


run_scenario(check_product)
