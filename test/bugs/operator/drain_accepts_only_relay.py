#!/usr/bin/env python3
"""O10: once 'evpn drain' has exited 0, the switch can be stopped without the loss of a unicast packet.

The tunnel between leaf-2 and leaf-3 is cut, and a flow goes from rack 1 to rack 2. After the drain, leaf-2 has leaf-1 relay it.
--control cuts no tunnel.
"""
import signal
import time

from harness.deployment import require_condition, run_scenario
from harness.tap_guests import Flow, Guest


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3]})
    deployment.start_fabric()
    sender, receiver = Guest(1).attach_device(deployment, 1), Guest(2).attach_device(deployment, 2)
    require_condition(lambda: sender.can_reach(receiver), "the guest in rack 2 receives")
    if not is_control:
        deployment.partition_nodes(["leaf-2"], ["leaf-3"])
    time.sleep(3)
    require_condition(lambda: sender.can_reach(receiver), "the guest in rack 2 still receives")
    flow = Flow(sender, receiver)
    if deployment.run_evpn("drain leaf-1 -i inventory.yaml")[0] == 0:
        deployment.stop_nodes("leaf-1", signal_number=signal.SIGTERM)
    time.sleep(5)
    counts = flow.stop_sending()
    deployment.check_true("the flow pauses for less than 500 ms", counts["outage_ms"] < 500, counts)


run_scenario(check_product)
