#!/usr/bin/env python3
"""One guest's broadcasts, within limits.broadcast_rate, must not fail the links of another rack or pause another tenant's flow."""

import socket
import time

from harness.fabric import run_scenario
from harness.guests import Guest, measure_flow
from harness.system import BackgroundCall

RECEIVER_COUNT, BURST_SIZE, BURST_COUNT = 200, 3600, 6


def run_test(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    broadcaster = Guest(fabric, 1).attach_and_wait(1)
    for index in range(RECEIVER_COUNT):
        Guest(fabric, 10 + index).attach_and_wait(2)
    source, destination = Guest(fabric, 2, vni=200).attach_and_wait(1), Guest(fabric, 3, vni=200).attach_and_wait(2)
    time.sleep(1.5)
    if measure_flow(source, destination, 0.5)["lost_count"]:
        raise RuntimeError("the flow of VNI 200 has losses before the trigger")

    def count_link_failures():
        return fabric.get_status("rack-2")["detail"]["counters"]["link_failures"]

    initial_failure_count = count_link_failures()
    flow = BackgroundCall(lambda: measure_flow(source, destination, BURST_COUNT + 1))
    sender = broadcaster.open_udp_socket()
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
    time.sleep(0.5)
    for _ in range(0 if is_control else BURST_COUNT):
        # The destination ports spread the burst over both switches of rack 1, so each gets under 2,000 frames per second.
        for index in range(BURST_SIZE):
            sender.sendto(b"x" * 20, ("192.168.0.255", 10000 + index))
        time.sleep(1)
    result = flow.get_result()
    print("rate_limit drops:", [fabric.get_status(f"switch-{n}")["detail"]["drops"]["rate_limit"] for n in (1, 2)])
    fabric.check_equal("link failures of rack 2", count_link_failures() - initial_failure_count, 0)
    fabric.check_true("the flow of VNI 200 pauses for under 500 ms", result["max_gap_ms"] < 500, result)


run_scenario(run_test)
