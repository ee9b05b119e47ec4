#!/usr/bin/env python3
"""ARP between two guests of one rack loses nothing when the rack's switches fail. --control keeps the switches."""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame, pack_hex
from harness.guests import InterfaceGuest, receive_all
from harness.system import require_condition

REQUEST_COUNT = 50


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]})
    fabric.start_nodes()
    client, server = guests = [InterfaceGuest(fabric, number, f"vm{number}") for number in (1, 2)]
    for guest in guests:
        guest.attach_to(1, managed=True)
    require_condition(lambda: client.count_ping_replies(server.ip, 2) == 2, "the guests reach each other")
    time.sleep(1)
    receiver = client.open_packet_socket()
    if not is_control:
        fabric.stop_node("switch-1")
        fabric.stop_node("switch-2")
    for _ in range(REQUEST_COUNT):
        client.send_frame(encode_frame(BROADCAST_MAC, client.mac, 0x806, encode_arp(1, client.mac, client.ip, server.ip)))
        time.sleep(0.02)
    reply = encode_arp(2, server.mac, server.ip, client.ip, client.mac)
    replies = [frame for frame in receive_all(receiver, 1) if frame.startswith(pack_hex(client.mac)) and reply in frame]
    fabric.check_equal("ARP replies", len(replies), REQUEST_COUNT)


run_scenario(check_product)
