#!/usr/bin/env python3
"""With bfd_interval: 1s, healthy switches fail no tunnel and mark no link standby.

Rack 1 is on switches 1 and 2, and rack 2 on switches 3 and 4. A flow sends one frame per 4 s. No fault is injected.
With --control the interval is the default.
"""
import time

from harness.dataplane import list_switch_names, run_scenario

FRAME_COUNT, FRAME_INTERVAL, FLOW = 6, 4, 1


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    if not is_control:
        for config in fabric.configs.values():
            config["bfd_interval"] = "1s"
    fabric.start_nodes()
    source, destination = fabric.attach_ports([1, 2])
    switches, unsettled = list_switch_names(*range(1, 7)), set()
    time.sleep(3)
    for number in range(FRAME_COUNT):
        fabric.send_frame(source, destination.mac, FLOW, number)
        time.sleep(FRAME_INTERVAL)
        unsettled |= {name for name in switches if not fabric.call_api(name, "status")["settled"]}
    failure_count = sum(fabric.call_api(name, "status")["detail"]["counters"]["tunnel_failures"] for name in switches)
    fabric.check_true("tunnel failures", failure_count == 0, f"expected 0, got {failure_count}")
    fabric.check_true("switches that were not settled", not unsettled, f"expected none, got {sorted(unsettled)}")
    received_count = len(fabric.list_received(destination, FLOW))
    fabric.check_true("frames delivered", received_count == FRAME_COUNT, f"expected {FRAME_COUNT}, got {received_count}")


run_scenario(check_product)
