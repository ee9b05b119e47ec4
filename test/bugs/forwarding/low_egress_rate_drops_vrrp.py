#!/usr/bin/env python3
"""VRRP bypasses the egress queue of a busy guest, also at the lowest rate (P6).

Cause: shaper.admitFrame lets a control frame be 100 ms ahead of the rate, but one data frame of 1,392 bytes costs 111 ms at 100 kbit/s.
The control frame then meets the full queue. A larger MTU raises both the share and the rates that this affects.

--control sets 1 Mbit/s.
"""
import time

from harness.fabric import run_scenario
from harness.frames import encode_frame, encode_ipv4
from harness.guests import receive_all
from harness.routing import start_guest
from harness.system import BackgroundCall, repeat_at_interval, require_condition

ADVERTISEMENT_COUNT, TOKEN = 100, b"advertisement"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [1]})
    fabric.start_nodes()
    master = start_guest(fabric, 11, 1, 101, "10.0.1.11", egress_bits_per_second=1_000_000 if is_control else 100_000)
    backup = start_guest(fabric, 12, 2, 101, "10.0.1.12")
    require_condition(lambda: master.count_ping_replies(backup.ip, 1) == 1, "the guests reach each other")
    sender, sink, capture = master.open_udp_socket(), backup.open_udp_socket(9000), backup.open_packet_socket()
    transfer = BackgroundCall(lambda: repeat_at_interval(3000, 0.005, lambda _: sender.sendto(bytes(1350), (backup.ip, 9000))))
    time.sleep(1)
    received_count = 0
    for _ in range(ADVERTISEMENT_COUNT):
        master.send_frame(encode_frame("01:00:5e:00:00:12", master.mac, 0x800, encode_ipv4(master.ip, "224.0.0.18", 112, TOKEN)))
        received_count += sum(TOKEN in frame for frame in receive_all(capture, 0.137))
    transfer.get_result()
    sink.close()
    fabric.check_equal("advertisements at the backup", received_count, ADVERTISEMENT_COUNT)


run_scenario(check_product)
