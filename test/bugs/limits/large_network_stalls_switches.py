#!/usr/bin/env python3
"""A change of a network with 1,024 subnets of 8 gateways, the documented limits, does not interrupt another tenant's traffic (R3, C9).

Monitoring asks each switch for its status after the change. No node or link fails.
Cause: any change empties Table.routed. Table.countConflicts and Table.DescribeNetwork then call FindSubnet for each subnet of the network,
and each call compares all gateways with those of every other subnet (findOverlap): 67 million comparisons in one step of the event loop.

--control changes a small network instead.
"""
import concurrent.futures
import time

from harness.fabric import run_scenario
from harness.routing import create_network, start_guest
from harness.system import BackgroundCall, require_condition
from harness.thirdparty import Flow

SUBNET_COUNT, GATEWAY_COUNT, SWITCHES = 1024, 8, ("switch-1", "switch-2")


def add_large_subnet(fabric, index):
    gateways = [f"{10 + number}.{index >> 8}.{index & 255}.1/24" for number in range(GATEWAY_COUNT)]
    fabric.call_api("reflector-1", "networks/add-subnet", {"network": "large", "vni": 1000 + index, "gateways": gateways})


def measure_status(fabric, name):
    start = time.monotonic()
    fabric.get_status(name)
    return round(time.monotonic() - start, 3)


def check_product(fabric, is_control):
    fabric.api_timeout = 60
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    create_network(fabric, "blue", 5001, {101: "10.0.1.1/24", 102: "10.0.2.1/24"})
    create_network(fabric, "large", 5002, {})
    with concurrent.futures.ThreadPoolExecutor(200) as executor:
        list(executor.map(lambda index: add_large_subnet(fabric, index), range(SUBNET_COUNT)))
    fabric.wait_until_settled(*fabric.configs)
    client, server = start_guest(fabric, 11, 1, 101, "10.0.1.11"), start_guest(fabric, 12, 2, 102, "10.0.2.12")
    require_condition(lambda: client.count_ping_replies(server.ip, 1) == 1, "blue routes between its subnets")

    def change_network():
        time.sleep(0.5)
        if is_control:
            create_network(fabric, "small", 5003, {301: "10.0.1.1/24"})
        else:
            add_large_subnet(fabric, 0)
        time.sleep(1)
        return [measure_status(fabric, name) for name in SWITCHES]

    change = BackgroundCall(change_network)
    flow = Flow(client, server)
    print("seconds for the status of each switch:", change.get_result())
    time.sleep(2)
    lost_count, _, longest_loss = flow.stop_sending()
    fabric.check_equal(f"lost datagrams of blue (the longest outage is {longest_loss} s)", lost_count, 0)


run_scenario(check_product)
