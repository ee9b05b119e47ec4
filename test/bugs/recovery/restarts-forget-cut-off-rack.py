#!/usr/bin/env python3
"""B4, B5, C11: traffic to and from a rack whose switches are cut off survives restarts of the other nodes.

Switches 1 and 2 have no reflector. Both reflectors restart together with their disks, and then switches 3 and 4 one at a time.
--control restarts the reflectors one at a time. It imports dataplane.py of test/bugs/forwarding.
"""
import time

from harness.dataplane import require_condition, run_scenario
from harness.system import repeat_at_interval

REFLECTORS, FRAME_COUNT = ["reflector-1", "reflector-2"], 40


def is_serving(fabric, name):
    try:
        return fabric.call_api(name, "status")["serving"]
    except (OSError, RuntimeError):
        return False


def count_delivered(fabric, source, target, flow):
    repeat_at_interval(FRAME_COUNT, 0.05, lambda number: fabric.send_frame(source, target.mac, flow, number))
    time.sleep(0.6)
    return len(fabric.list_received(target, flow))


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]}, reflector_count=2)
    fabric.start_nodes()
    first, second = fabric.attach_ports([1, 2])
    fabric.drop_packets(["switch-1", "switch-2"], REFLECTORS)
    time.sleep(1)
    for names in ([[name] for name in REFLECTORS] if is_control else [REFLECTORS]) + [["switch-3"], ["switch-4"]]:
        for name in names:
            fabric.stop_node(name)
        for name in names:
            fabric.start_node(name)
        require_condition(lambda: all(is_serving(fabric, name) for name in names), f"{names} serve")
        time.sleep(1)
    time.sleep(3)
    for flow, (source, target) in enumerate([(first, second), (second, first)]):
        count = count_delivered(fabric, source, target, flow)
        # A flow may pause for 500 ms, which is 10 frames.
        fabric.check_true(f"frames from rack {source.rack} to rack {target.rack}", count >= FRAME_COUNT - 10, f"expected about {FRAME_COUNT}, got {count}")


run_scenario(check_product)
