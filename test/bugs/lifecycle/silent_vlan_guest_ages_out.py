#!/usr/bin/env python3
"""H14: an idle guest whose only IP is on a VLAN device keeps its address, and stays reachable.

A thread answers tagged ARP as a VLAN device does, so the kernel needs no 8021q. --control omits the tag.
"""
import struct
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, pack_hex
from harness.guests import Guest, receive_all
from harness.system import require_condition, start_thread

VLAN_TAG, REQUEST_COUNT = struct.pack("!HH", 0x8100, 7), 10


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    for number in range(1, 5):
        fabric.configs[f"switch-{number}"]["address_timeout"] = "3s"
    fabric.start_nodes()
    client, guest = Guest(fabric, 10).attach_and_wait(2), Guest(fabric, 20, has_ipv4=is_control)

    def encode_arp_frame(destination, source, arp):
        return (pack_hex(destination) + pack_hex(source) + (b"" if is_control else VLAN_TAG) + b"\x08\x06" + arp).ljust(64, b"\0")

    request, reply = encode_arp(1, client.mac, client.ip, guest.ip), encode_arp(2, guest.mac, guest.ip, client.ip, client.mac)
    guest_capture, client_capture = guest.open_packet_socket(), client.open_packet_socket()

    def answer_tagged_requests():
        guest_capture.setsockopt(263, 8, 1)  # SOL_PACKET, PACKET_AUXDATA: the kernel moves the tag to tp_vlan_tci.
        while True:
            frame, control_messages, _, _ = guest_capture.recvmsg(2000, 100)
            has_tag = struct.unpack_from("H", control_messages[0][2], 16)[0] == 7
            if has_tag and frame[12:22] == b"\x08\x06" + request[:8] and frame[38:42] == request[24:]:
                guest.send_frame(encode_arp_frame(frame[22:28].hex(), guest.mac, reply[:18] + frame[22:32]))

    def is_request_answered():
        client.send_frame(encode_arp_frame(BROADCAST_MAC, client.mac, request))
        return any(reply in frame for frame in receive_all(client_capture, 0.5))

    guest.attach_to(1)
    guest.send_frame(encode_arp_frame(BROADCAST_MAC, guest.mac, encode_arp(1, guest.mac, guest.ip, guest.ip)))
    start_thread(answer_tagged_requests)
    fabric.require_vm_state(1, guest.mac, "durable")
    require_condition(is_request_answered, "the guest answers ARP")
    time.sleep(10)
    fabric.check_equal("rack of the idle guest's address", fabric.get_rack(guest.mac), 1)
    fabric.check_equal("answered ARP requests", sum(is_request_answered() for _ in range(REQUEST_COUNT)), REQUEST_COUNT)


run_scenario(check_product)
