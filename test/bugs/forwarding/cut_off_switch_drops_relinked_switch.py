#!/usr/bin/env python3
"""B5: a switch that is cut off from the reflectors keeps forwarding.

The only link of leaf-1 is removed. It is added again while leaf-3, the switch of rack 2, is cut off from the reflectors.

Cause: leaf-3 lacks the new record, and drops the frames of a switch without links.
With --control leaf-1 keeps a link to another rack.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.tap_guests import Flow, Guest


def check_product(fabric, is_control):
    def apply_links(*numbers):
        fabric.inventory["rack_processes"][0]["racks"][0]["switches"] = [f"leaf-{number}" for number in numbers]
        fabric.write_inventory()
        fabric.run_evpn("config apply -i inventory.yaml", 0, True)
        time.sleep(1)

    fabric.build_inventory({1: [1, 2], 2: [3], 3: [1 if is_control else 3]})
    fabric.start_fabric()
    receiver = Guest(1).attach_device(fabric, 2)
    senders = [Guest(number).attach_device(fabric, 1) for number in range(2, 14)]
    require_condition(lambda: all(sender.can_reach(receiver) for sender in senders), "each sender reaches the receiver")
    apply_links(2)
    fabric.partition_nodes(["leaf-3"], ["rr-1", "rr-2"])
    time.sleep(1)
    apply_links(1, 2)
    time.sleep(4)
    flows = [Flow(sender, receiver) for sender in senders]
    time.sleep(3)
    for flow in flows:
        flow.is_running = False
    fabric.check_equal("lost datagrams of each flow", [flow.stop_sending()["lost"] for flow in flows], [0] * len(flows))


run_scenario(check_product)
