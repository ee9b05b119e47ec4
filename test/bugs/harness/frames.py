"""Encoders of Ethernet frames and their payloads."""

import ipaddress
import struct

BROADCAST_MAC = "ff:ff:ff:ff:ff:ff"


def pack_ip(text):
    return ipaddress.ip_address(text).packed


def pack_hex(text):
    return bytes.fromhex(text.replace(":", ""))


def encode_frame(destination, source, ether_type, payload):
    return (pack_hex(destination) + pack_hex(source) + struct.pack("!H", ether_type) + payload).ljust(60, b"\0")


def encode_arp(operation, sender_mac, sender_ip, target_ip, target_mac="00:00:00:00:00:00"):
    return struct.pack("!HHBBH", 1, 0x800, 6, 4, operation) + pack_hex(sender_mac) + pack_ip(sender_ip) + pack_hex(target_mac) + pack_ip(target_ip)


def encode_ipv4(source, destination, protocol, payload):
    header = struct.pack("!BBHHHBBH", 0x45, 0, 20 + len(payload), 0, 0, 255, protocol, 0) + pack_ip(source) + pack_ip(destination)
    checksum = 0xFFFF - sum(struct.unpack("!10H", header)) % 0xFFFF
    return header[:10] + struct.pack("!H", checksum) + header[12:] + payload


def encode_udp(source_port, destination_port, payload):
    return struct.pack("!4H", source_port, destination_port, 8 + len(payload), 0) + payload
