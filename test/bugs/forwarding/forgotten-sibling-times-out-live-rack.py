#!/usr/bin/env python3
"""B4, B5, C18: a rack whose only working link leads to a cut-off switch keeps its addresses.

The link of switch-1 to rack 1 is down, and switch-2 has no reflector. Then both reflectors and switch-1 restart, with their disks.
--control restarts only the reflectors. It imports dataplane.py of test/bugs/forwarding.
"""
import time

from harness.dataplane import BROADCAST_MAC, run_scenario
from harness.system import repeat_at_interval
from harness.testbed import VNI

REFLECTORS, ADDRESS_TIMEOUT, FRAME_COUNT = ["reflector-1", "reflector-2"], 3, 20


def count_delivered(fabric, source, target, flow):
    repeat_at_interval(FRAME_COUNT, 0.05, lambda number: fabric.send_frame(source, BROADCAST_MAC, flow, number))
    time.sleep(0.6)
    return len(fabric.list_received(target, flow))


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]}, reflector_count=2)
    for name, config in fabric.configs.items():
        if name.startswith("switch"):
            config["address_timeout"] = f"{ADDRESS_TIMEOUT}s"
    fabric.start_nodes()
    target, source = fabric.attach_ports([1, 2])

    fabric.drop_packets(["switch-1"], ["rack-1"])
    fabric.drop_packets(["switch-2"], REFLECTORS)
    time.sleep(1)
    restarted = REFLECTORS + ([] if is_control else ["switch-1"])
    for name in restarted:
        fabric.stop_node(name)
    for name in restarted:
        fabric.start_node(name)
    time.sleep(1)
    if (count := count_delivered(fabric, source, target, 1)) < FRAME_COUNT:
        raise RuntimeError(f"only {count} of {FRAME_COUNT} broadcasts passed switch-2 before any timeout")

    time.sleep(4 * ADDRESS_TIMEOUT + 3)
    for name in "reflector-1", "switch-3":
        record = fabric.call_api(name, "address", {"vni": VNI, "mac": target.mac.hex(":")})
        rack = record["rack"] if record and not record.get("withdrawn_at") else None
        fabric.check_true(f"rack of the running VM on {name}", rack == 1, f"expected 1, got {rack}")
    count = count_delivered(fabric, source, target, 2)
    fabric.check_true("broadcasts to the running VM", count == FRAME_COUNT, f"expected {FRAME_COUNT}, got {count}")


run_scenario(check_product)
