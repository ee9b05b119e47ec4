#!/usr/bin/env python3
"""A flow to a prefix that many VMs share must cost about as much as one to a prefix of one VM, which is the control."""

import time

from harness.fabric import format_mac, run_scenario
from harness.guests import Guest, measure_flow
from harness.limits import attach_routed_guest, call_in_parallel, count_log_lines, get_parameter, measure_stalls, read_cpu_seconds
from harness.system import BackgroundCall, require_condition

VM_COUNT, PACKET_RATE, DURATION_S = get_parameter("VM_COUNT", 1000), get_parameter("PACKET_RATE", 20000), 3


def run_test(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3, 4]})
    fabric.start_nodes()
    fabric.call_api("reflector-1", "networks/create", {"name": "blue", "vni": 50001})
    for vni, gateway in (101, "10.0.1.1/24"), (102, "10.1.0.1/16"):
        fabric.call_api("reflector-1", "networks/add-subnet", {"network": "blue", "vni": vni, "gateways": [gateway]})
    sender = attach_routed_guest(fabric, 10, 1, 101).open_udp_socket()
    source, destination = Guest(fabric, 1, vni=200).attach_and_wait(1), Guest(fabric, 2, vni=200).attach_and_wait(2)
    call_in_parallel(lambda number: fabric.attach_vm(3, vni=102, mac=format_mac(0x10000 + number), ip=f"10.1.{number >> 7}.{2 + number % 128}", managed=True,
                                                     prefixes=[f"20.0.{number >> 8}.{number & 255}/32" if is_control and number else "203.0.113.10/32"]), range(VM_COUNT))
    require_condition(lambda: fabric.get_status("switch-1")["detail"]["routing"]["prefixes"] == VM_COUNT, "switch-1 has every prefix", 60)
    sender.sendto(b"payload", ("203.0.113.10", 9000))
    time.sleep(1)
    flow, cpu_seconds, start = BackgroundCall(lambda: measure_flow(source, destination, DURATION_S)), read_cpu_seconds(fabric, "switch-1"), time.monotonic()
    with measure_stalls(fabric, "switch-1") as stalls:
        for number in range(PACKET_RATE * DURATION_S):
            if number % 20 == 0:
                time.sleep(max(0, start + number / PACKET_RATE - time.monotonic()))
            sender.sendto(b"payload", ("203.0.113.10", 9000))
        result = flow.get_result()
    routed_count = fabric.get_status("switch-1")["detail"]["counters"]["routed"]
    print(f"{1e6 * (read_cpu_seconds(fabric, 'switch-1') - cpu_seconds) / routed_count:.1f} us per routed packet; stalls {stalls}; other tenant {result};",
          count_log_lines(fabric, "link down"), "links down")
    fabric.check_true("99% of the packets are routed", routed_count >= 0.99 * PACKET_RATE * DURATION_S, f"{routed_count} of {PACKET_RATE * DURATION_S}")
    fabric.check_equal("lost packets of another tenant", result["lost_count"], 0)


run_scenario(run_test)
