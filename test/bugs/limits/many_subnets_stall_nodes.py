#!/usr/bin/env python3
"""Networks with the documented limit of 1,024 subnets must not stall a node. The control has as many subnets, in networks of 16."""

import time

from harness.fabric import run_scenario
from harness.limits import call_in_parallel, count_log_lines, get_parameter, measure_stalls, read_cpu_seconds

NETWORK_COUNT, GATEWAY_COUNT = get_parameter("NETWORK_COUNT", 4), get_parameter("GATEWAY_COUNT", 2)
SUBNET_COUNT = 1024 * NETWORK_COUNT


def list_gateways(index):
    return [f"{10 + number}.{index >> 8}.{index & 255}.1/24" if number % 2 == 0 else f"fd00:{number}:{index:x}::1/64" for number in range(GATEWAY_COUNT)]


def run_test(fabric, is_control):
    fabric.api_timeout, network_size = 60, 16 if is_control else 1024
    fabric.build_configs({1: [1, 2], 2: [3, 4]}, reflector_count=2)
    fabric.start_nodes()
    for number in range(SUBNET_COUNT // network_size):
        fabric.call_api("reflector-1", "networks/create", {"name": f"network-{number}", "vni": 500000 + number})
    start, cpu_seconds = time.monotonic(), read_cpu_seconds(fabric, "reflector-1")
    with measure_stalls(fabric, "reflector-1") as stalls:
        call_in_parallel(lambda index: fabric.call_api("reflector-1", "networks/add-subnet", {
            "network": f"network-{index // network_size}", "vni": 1000 + index, "gateways": list_gateways(index % 1024)}), range(SUBNET_COUNT), 4)
    print(f"{SUBNET_COUNT} calls of add-subnet: {time.monotonic() - start:.1f} s, {read_cpu_seconds(fabric, 'reflector-1') - cpu_seconds:.1f} s of CPU time, stalls in ms: {stalls}")
    fabric.call_api("reflector-1", "networks/create", {"name": "other-tenant", "vni": 600000})
    time.sleep(1)
    with measure_stalls(fabric, "reflector-1", "switch-1") as stalls:
        fabric.call_api("reflector-1", "networks")
        fabric.get_status("switch-1")
        time.sleep(1)
    fabric.check_true("one list of networks and one status stall no node for 150 ms", max(stalls.values()) < 150, stalls)
    fabric.check_equal("links that were declared down", count_log_lines(fabric, "link down"), 0)
    fabric.check_equal("sessions that were suspended", count_log_lines(fabric, "suspended"), 0)


run_scenario(run_test)
