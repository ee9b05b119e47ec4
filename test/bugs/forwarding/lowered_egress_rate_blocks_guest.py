#!/usr/bin/env python3
"""After 'vm update --egress-rate' lowers the rate of a busy guest, its frames wait for at most 25 ms or 32 KB (P4, P6).

Cause: Host.UpdatePort keeps the queue that the former rate has sized. shaper.releaseFrames drains it at the new rate, and
shaper.admitFrame drops every new frame until it is below the new limit: the 312 KB of 100 Mbit/s take 25 s at 100 kbit/s.

--control attaches the guest with the low rate.
"""
import time

from harness.fabric import run_scenario
from harness.guests import measure_first_delivery
from harness.routing import start_guest, update_guest
from harness.system import BackgroundCall, require_condition

HIGH_RATE, LOW_RATE = 100_000_000, 100_000


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [1]})
    fabric.start_nodes()
    client = start_guest(fabric, 11, 1, 101, "10.0.1.11", egress_bits_per_second=LOW_RATE if is_control else HIGH_RATE)
    server = start_guest(fabric, 12, 2, 101, "10.0.1.12")
    require_condition(lambda: client.count_ping_replies(server.ip, 1) == 1, "the guests reach each other")
    sender, sink, receiver = client.open_udp_socket(), server.open_udp_socket(9000), server.open_udp_socket(9001)

    def send_bulk_data():
        """Send about 200 Mbit/s for 1 s."""
        start = time.monotonic()
        for index in range(1000):
            time.sleep(max(0, start + index / 1000 - time.monotonic()))
            for _ in range(20):
                sender.sendto(bytes(1300), (server.ip, 9000))

    transfer = BackgroundCall(send_bulk_data)
    time.sleep(0.7)
    update_guest(fabric, client, egress_bits_per_second=LOW_RATE)
    transfer.get_result()
    # 32 KB take 2.7 s at LOW_RATE.
    delay = measure_first_delivery(lambda token: (sender.sendto(token, (server.ip, 9001)), time.sleep(0.1)), receiver, 40)
    fabric.check_true("a small datagram arrives within 4 s of the end of the transfer", delay is not None and delay < 4, f"first arrival after {delay} s")
    sink.close()


run_scenario(check_product)
