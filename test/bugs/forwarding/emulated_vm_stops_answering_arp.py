#!/usr/bin/env python3
"""H16, H17: a VM without a device answers ARP after another VM with its IP has been attached and detached."""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest, receive_all

IP, MAC, OTHER_MAC, REQUEST_COUNT = "192.168.0.20", "02:00:00:00:01:14", "02:00:00:00:01:15", 10


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    clients = [Guest(fabric, 10 + rack).attach_and_wait(rack) for rack in (1, 2)]
    fabric.attach_vm(1, mac=MAC, ip=IP, managed=True)
    fabric.attach_vm(1, mac=OTHER_MAC, ip="192.168.0.21" if is_control else IP, managed=True)
    fabric.require_vm_state(1, OTHER_MAC, "durable")
    fabric.run_vm_command("detach", 1, OTHER_MAC)
    time.sleep(2)
    for client in clients:
        capture, reply = client.open_packet_socket(), encode_arp(2, MAC, IP, client.ip, client.mac)
        for _ in range(REQUEST_COUNT):
            client.send_frame(encode_frame(BROADCAST_MAC, client.mac, 0x806, encode_arp(1, client.mac, client.ip, IP)))
            time.sleep(0.3)
        fabric.check_equal(f"replies to requests from rack {client.rack}", sum(reply in frame for frame in receive_all(capture, 0.2)), REQUEST_COUNT)


run_scenario(check_product)
