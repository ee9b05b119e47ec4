#!/usr/bin/env python3
"""One routed packet in a network with many prefixes must not fail the links of its switch. The control sends none."""

import time

from harness.fabric import format_mac, run_scenario
from harness.guests import Guest, measure_flow
from harness.limits import attach_routed_guest, call_in_parallel, count_log_lines, get_parameter, measure_stalls, read_anonymous_mb
from harness.system import BackgroundCall, require_condition

VM_COUNT, PREFIXES_PER_VM = get_parameter("VM_COUNT", 1000), get_parameter("PREFIXES_PER_VM", 1000)


def attach_vm(fabric, number):
    first = number * PREFIXES_PER_VM
    prefixes = [f"fd00:{index >> 16:x}:{index & 0xffff:x}::/64" if number % 2 else f"{20 + (index >> 16)}.{index >> 8 & 255}.{index & 255}.0/24"
                for index in range(first, first + PREFIXES_PER_VM)]
    fabric.attach_vm(3, vni=102, mac=format_mac(0x10000 + number), ip=f"10.1.{number >> 7}.{2 + number % 128}", managed=True, prefixes=prefixes)


def run_test(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]}, reflector_count=2)
    fabric.start_nodes()
    fabric.call_api("reflector-1", "networks/create", {"name": "blue", "vni": 50001})
    for vni, gateway in (101, "10.0.1.1/24"), (102, "10.1.0.1/16"):
        fabric.call_api("reflector-1", "networks/add-subnet", {"network": "blue", "vni": vni, "gateways": [gateway]})
    sender = attach_routed_guest(fabric, 10, 1, 101)
    source, destination = Guest(fabric, 1, vni=200).attach_and_wait(1), Guest(fabric, 2, vni=200).attach_and_wait(2)
    start, prefix_count = time.monotonic(), VM_COUNT * PREFIXES_PER_VM
    call_in_parallel(lambda number: attach_vm(fabric, number), range(VM_COUNT), 8)
    require_condition(lambda: fabric.get_status("switch-1")["detail"]["routing"]["prefixes"] == prefix_count, "switch-1 has every prefix", 100)
    print(f"{prefix_count} prefixes after {time.monotonic() - start:.1f} s; MB:", {name: read_anonymous_mb(fabric, name) for name in ("switch-1", "switch-3", "reflector-1")})
    time.sleep(3)
    earlier_count = count_log_lines(fabric, "link down")
    flow = BackgroundCall(lambda: measure_flow(source, destination, 4))
    with measure_stalls(fabric, "switch-1", "switch-2") as stalls:
        time.sleep(1)
        for _ in range(0 if is_control else 8):
            sender.open_udp_socket().sendto(b"payload", ("20.0.0.5", 9000))
        result = flow.get_result()
    print("MB:", {name: read_anonymous_mb(fabric, name) for name in ("switch-1", "switch-2")})
    fabric.check_true("no switch stalls for 150 ms", max(stalls.values()) < 150, stalls)
    fabric.check_equal("links that were declared down", count_log_lines(fabric, "link down") - earlier_count, 0)
    fabric.check_true("the bridged flow of another tenant has no gap of 150 ms", result["max_gap_ms"] < 150, result)


run_scenario(run_test)
