#!/usr/bin/env python3
"""C9: a unicast flow with a surviving path never pauses for 500 ms.

One of a rack's two switches is paused for 32 s, and resumes. The flows return to it while it still drops every unicast.

Cause: DropOutdatedFrame (internal/edge/forwarding/floodqueue.go) drops for 1 s after a pause of 30 s, also the frames that were sent
after the resumption. --control pauses the switch for 27 s.
"""
import signal
import time

from harness.deployment import require_condition, run_scenario
from harness.tap_guests import Flow, Guest

GUEST_COUNT = 4


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1, 2], 2: [3, 4]})
    fabric.start_fabric()
    pairs = [(Guest(10 + index).attach_device(fabric, 1), Guest(20 + index).attach_device(fabric, 2)) for index in range(GUEST_COUNT)]
    pairs += [pair[::-1] for pair in pairs]
    require_condition(lambda: all(sender.can_reach(receiver) for sender, receiver in pairs), "the guests reach each other")
    fabric.processes["leaf-1"].send_signal(signal.SIGSTOP)
    time.sleep(25 if is_control else 30)
    flows = [Flow(*pair) for pair in pairs]
    time.sleep(2)
    fabric.processes["leaf-1"].send_signal(signal.SIGCONT)
    time.sleep(4)
    results = [flow.stop_sending() for flow in flows]
    fabric.check_true("every outage is below 500 ms", all(result["outage_ms"] < 500 for result in results), [(r["lost"], r["outage_ms"]) for r in results])


run_scenario(check_product)
