#!/usr/bin/env python3
"""No packet is routed to its sender, also if that sends from a MAC of --macs (R9).

Cause: Router.findDeclaredVM compares the frame's source only with the VM's own MAC. A forwarding guest then sends the packet again until its TTL ends.

--control sends from the VM's own MAC.
"""
import time

from harness.fabric import run_scenario
from harness.frames import encode_frame, encode_ipv4, encode_udp, pack_hex
from harness.guests import receive_all
from harness.routing import GATEWAY_MAC, create_network, start_guest

FURTHER_MAC, TOKEN = "02:00:00:00:0a:0a", b"routed payload"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1]})
    fabric.start_nodes()
    create_network(fabric, "blue", 5001, {101: "10.0.1.1/24"})
    guest = start_guest(fabric, 11, 1, 101, "10.0.1.11", macs=[FURTHER_MAC], prefixes=["10.244.1.0/24"])
    time.sleep(1)
    capture = guest.open_packet_socket()
    guest.send_frame(encode_frame(GATEWAY_MAC, guest.mac if is_control else FURTHER_MAC, 0x800, encode_ipv4(guest.ip, "10.244.1.7", 17, encode_udp(1, 2, TOKEN))))
    returned = [frame for frame in receive_all(capture, 1) if frame[6:12] == pack_hex(GATEWAY_MAC) and frame[23] == 17 and TOKEN in frame]
    fabric.check_equal("packets that the gateway has returned to their sender", len(returned), 0)


run_scenario(check_product)
