#!/usr/bin/env python3
"""H15, H18: a VRRP router that has sent from the virtual MAC gets the advertisements of a master in another rack."""
import struct
import time

from harness.fabric import run_scenario
from harness.frames import encode_frame, encode_ipv4, pack_ip
from harness.guests import Guest, receive_all

VIRTUAL_MAC, VIRTUAL_IP, ADVERTISEMENT_COUNT = "00:00:5e:00:01:07", "192.168.0.254", 20


def encode_advertisement(guest, priority):
    message = struct.pack("!6BH", 0x21, 7, priority, 1, 0, 1, 0) + pack_ip(VIRTUAL_IP) + bytes(8)
    checksum = 0xFFFF - sum(struct.unpack("!10H", message)) % 0xFFFF
    message = message[:6] + struct.pack("!H", checksum) + message[8:]
    return encode_frame("01:00:5e:00:00:12", VIRTUAL_MAC, 0x800, encode_ipv4(guest.ip, "224.0.0.18", 112, message))


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    backup, neighbor, master = (Guest(fabric, number).attach_and_wait(rack) for number, rack in ((10, 1), (11, 1), (20, 2)))
    if not is_control:
        # The trigger: the backup has been the master once.
        backup.send_frame(encode_advertisement(backup, 100))
    time.sleep(1)
    captures = {"the backup": backup.open_packet_socket(), "another VM in the backup's rack": neighbor.open_packet_socket()}
    advertisement = encode_advertisement(master, 200)
    for _ in range(ADVERTISEMENT_COUNT):
        master.send_frame(advertisement)
        time.sleep(0.2)
    for name, capture in captures.items():
        fabric.check_equal(f"advertisements that {name} gets", receive_all(capture, 0.2).count(advertisement), ADVERTISEMENT_COUNT)


run_scenario(check_product)
