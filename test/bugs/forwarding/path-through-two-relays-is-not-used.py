#!/usr/bin/env python3
"""Frames arrive if the only path between two racks leads through two other switches (K53).

Each rack N is on switch N. The underlay keeps only the tunnels 1-3, 3-4 and 4-2. With --control it keeps 3-2 too.
"""
import time

from harness.dataplane import list_switch_names, run_scenario
from harness.system import repeat_at_interval

FRAME_COUNT, WARM_UP_FLOW, FLOW = 20, 1, 2


def check_product(fabric, is_control):
    fabric.build_configs({number: [number] for number in range(1, 5)})
    fabric.start_nodes()
    source, destination = fabric.attach_ports([1, 2])
    fabric.drop_packets(list_switch_names(1), list_switch_names(2, 4))
    if not is_control:
        fabric.drop_packets(list_switch_names(3), list_switch_names(2))
    for flow in (WARM_UP_FLOW, FLOW):
        repeat_at_interval(FRAME_COUNT, 0.1, lambda number: fabric.send_frame(source, destination.mac, flow, number))
    time.sleep(1)
    received_count = len(fabric.list_received(destination, FLOW))
    fabric.check_true("frames that arrived from 2 s after the fault", received_count == FRAME_COUNT, f"expected {FRAME_COUNT}, got {received_count}")


run_scenario(check_product)
