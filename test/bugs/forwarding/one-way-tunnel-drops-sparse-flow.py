#!/usr/bin/env python3
"""A flow of one frame per 3 s keeps arriving while only the opposite direction of its tunnels is cut.

Rack 1 is on switches 1 and 2, and rack 2 on switches 3 and 4, so there is no relay. The underlay drops the packets from
switches 3 and 4 to switches 1 and 2, and with them the echo replies. With --control it drops nothing.
"""
import time

from harness.dataplane import BROADCAST_MAC, list_switch_names, run_scenario
from harness.system import repeat_at_interval

FRAME_COUNT, FRAME_INTERVAL = 6, 3
FLOWS = {"unicast": 1, "broadcast": 2}


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    source, destination = fabric.attach_ports([1, 2])
    time.sleep(1)
    if not is_control:
        fabric.drop_packets(list_switch_names(3, 4), list_switch_names(1, 2), is_symmetric=False)

    def send_frames(number):
        fabric.send_frame(source, destination.mac, FLOWS["unicast"], number)
        fabric.send_frame(source, BROADCAST_MAC, FLOWS["broadcast"], number)

    repeat_at_interval(FRAME_COUNT, FRAME_INTERVAL, send_frames)
    time.sleep(2)
    for kind, flow in FLOWS.items():
        received, expected = fabric.list_received(destination, flow), list(range(FRAME_COUNT))
        fabric.check_true(f"{kind} frames that arrived", received == expected, f"expected {expected}, got {received}")


run_scenario(check_product)
