#!/usr/bin/env python3
"""A new rack gets broadcasts although a removed VTEP once had its ID (C3).

The VTEP 10.0.0.3 with rack ID 3 is removed from the gateways, which restart one at a time. Rack 3 is then added with
switches 10.0.0.5 and 10.0.0.6. --control gives the VTEP the rack ID 900.
"""
import signal
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition
from harness.thirdparty import Flow


def check_product(fabric, is_control):
    vtep = {"address": "10.0.0.3", "rack": 900 if is_control else 3}
    fabric.build_configs({1: [1, 2]}, reflector_count=2, gateway={"segments": [100], "vteps": [vtep]})
    fabric.start_nodes()
    sender = Guest(fabric, 1).attach_and_wait(1)
    time.sleep(1)
    for racks in ({1: [1, 2]}, {1: [1, 2], 3: [5, 6]}):
        fabric.build_configs(racks, reflector_count=2, gateway={"segments": [100]})
        for name in ("reflector-1", "reflector-2"):
            fabric.stop_node(name, signal.SIGTERM)
            fabric.start_node(name)
            require_condition(lambda: fabric.has_status(name, "serving"), f"{name} is serving", 20)
        time.sleep(4)
    for name in ("switch-5", "switch-6", "rack-3"):
        fabric.start_node(name)
    fabric.wait_until_settled(*fabric.configs)
    receiver = Guest(fabric, 2).attach_and_wait(3)
    time.sleep(10)
    flow = Flow(sender, receiver, address="192.168.0.255", interval=0.02)
    time.sleep(3)
    lost_count, _, longest_loss = flow.stop_sending()
    fabric.check_true("rack 3 gets broadcasts", longest_loss < 1, f"{lost_count} of {len(flow.send_times)} lost")


run_scenario(check_product)
