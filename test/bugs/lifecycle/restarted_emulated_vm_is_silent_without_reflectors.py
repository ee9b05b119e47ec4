#!/usr/bin/env python3
"""B5, H12: without a reflector, an emulated VM answers ARP after a restart of its rack process. --control leaves the restart out."""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame, pack_hex
from harness.guests import Guest, receive_all
from harness.system import wait_until

MAC, IP, REQUEST_COUNT = "02:00:00:00:01:14", "192.168.0.20", 5


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    clients = [Guest(fabric, 10 + rack).attach_and_wait(rack) for rack in (1, 2)]
    fabric.attach_vm(1, mac=MAC, ip=IP)
    fabric.require_vm_state(1, MAC, "durable")
    time.sleep(1)
    fabric.stop_node("reflector-1")
    time.sleep(1.5)
    if not is_control:
        fabric.restart_node("rack-1")
    time.sleep(2)
    for client in clients:
        receiver = client.open_packet_socket()
        for _ in range(REQUEST_COUNT):
            client.send_frame(encode_frame(BROADCAST_MAC, client.mac, 0x806, encode_arp(1, client.mac, client.ip, IP)))
            time.sleep(0.1)
        replies = [frame for frame in receive_all(receiver, 0.5) if frame.startswith(pack_hex(client.mac + MAC))]
        fabric.check_equal(f"ARP replies to the guest of rack {client.rack}", len(replies), REQUEST_COUNT)
    fabric.start_node("reflector-1")
    wait_until(lambda: fabric.get_vm_state(1, MAC) == "durable", 20)
    fabric.check_equal("state after the reflector's return", fabric.get_vm_state(1, MAC), "durable")


run_scenario(check_product)
