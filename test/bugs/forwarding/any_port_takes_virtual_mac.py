#!/usr/bin/env python3
"""A port that does not list a VRRP MAC in macs cannot draw the traffic for it from a port that does.

--control omits the frames of the port that does not list it.
"""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest, receive_all
from harness.system import require_condition

VIRTUAL_MAC, VIRTUAL_IP, FRAME_COUNT = "00:00:5e:00:01:01", "192.168.0.254", 20


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    router = Guest(fabric, 1).attach_and_wait(1, managed=True, macs=[VIRTUAL_MAC])
    other, client = Guest(fabric, 20).attach_and_wait(1, managed=True), Guest(fabric, 30).attach_and_wait(2, managed=True)
    router.run_command(f"ip link add vrrp link eth0 address {VIRTUAL_MAC} up type macvlan")
    router.run_command(f"ip address add {VIRTUAL_IP}/24 dev vrrp")
    router.send_frame(encode_frame(BROADCAST_MAC, VIRTUAL_MAC, 0x806, encode_arp(1, VIRTUAL_MAC, VIRTUAL_IP, VIRTUAL_IP)))
    require_condition(lambda: fabric.get_rack(VIRTUAL_MAC) == 1, f"{VIRTUAL_MAC} is learned")
    if not is_control:
        other.send_frame(encode_frame(client.mac, VIRTUAL_MAC, 0x88B5, b"other"))
    time.sleep(0.3)
    captures, frame = [router.open_packet_socket(), other.open_packet_socket()], encode_frame(VIRTUAL_MAC, client.mac, 0x88B5, b"payload")
    for _ in range(FRAME_COUNT):
        client.send_frame(frame)
    fabric.check_equal("frames at the router and at the other guest", [receive_all(capture, 0.5).count(frame) for capture in captures], [FRAME_COUNT, 0])


run_scenario(check_product)
