#!/usr/bin/env python3
"""In a healthy fabric, one of two simultaneous calls that give a VNI to different networks is refused with 'conflict' (R3).

Cause: NetworkChange.Advance checks a change only against its own reflector's table, before it applies it. It returns success
also if a rival claim has arrived by the time of the acknowledgement. Neither network then routes the VNI.

--control sends both calls to one reflector.
"""
import concurrent.futures

from harness.fabric import run_scenario
from harness.routing import create_network
from harness.testbed import StatusError

ROUND_COUNT = 250


def add_subnet(fabric, reflector, network, number):
    try:
        fabric.call_api(reflector, "networks/add-subnet", {"network": network, "vni": 100 + number, "gateways": [f"10.0.{number}.1/24"]})
    except StatusError as error:
        if "conflict" not in str(error):
            raise
        return False
    return True


def check_product(fabric, is_control):
    fabric.build_configs({1: [1]}, reflector_count=2)
    fabric.start_nodes()
    create_network(fabric, "blue", 5001, {})
    create_network(fabric, "red", 5002, {})
    calls, double_count = [("reflector-1", "blue"), ("reflector-1" if is_control else "reflector-2", "red")], 0
    with concurrent.futures.ThreadPoolExecutor(2) as executor:
        for number in range(ROUND_COUNT):
            double_count += all([future.result() for future in [executor.submit(add_subnet, fabric, *call, number) for call in calls]])
    fabric.check_equal(f"rounds of {ROUND_COUNT} in which both calls have succeeded", double_count, 0)


run_scenario(check_product)
