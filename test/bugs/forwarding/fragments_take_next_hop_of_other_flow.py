#!/usr/bin/env python3
"""R9 and docs/routing.md: a flow of a shared prefix, "with its fragments and ICMP errors, keeps its VM at every switch".

Two VMs share a prefix. One client sends datagrams of two fragments on many flows, one datagram at a time and without any fault.
About 1 in 500 reaches the VM that does not have its flow.
Cause: fragmentFlows.hashFlow (internal/edge/irb/flows.go) keeps a slot for good, and prefers it to the ports of a first fragment.
Each connected socket of Linux has its own sequence of IP IDs, so a datagram can have the ID of an earlier one of another flow.

--control sends datagrams that need no fragmentation.
"""
import struct
import time

from harness.fabric import run_scenario
from harness.routing import create_network, list_numbers, start_guest
from harness.system import require_condition

SERVICE_IP, FIRST_PORT, FLOW_COUNT, ROUND_COUNT = "203.0.113.10", 20000, 40, 300


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]})
    fabric.start_nodes()
    create_network(fabric, "blue", 5001, {101: "10.0.1.1/24", 102: "10.0.2.1/24"})
    client = start_guest(fabric, 11, 1, 101, "10.0.1.11")
    servers = [start_guest(fabric, 10 + rack, rack, 102, f"10.0.2.{10 + rack}", prefixes=[SERVICE_IP + "/32"]) for rack in (2, 3)]
    for server in servers:
        server.run_command(f"ip address add {SERVICE_IP}/32 dev lo")
    receivers = [server.open_udp_socket(9000) for server in servers]

    def send_round(size, timeout):
        """Send one datagram of size bytes per flow. Return the flows that each server has received."""
        for flow in range(FLOW_COUNT):
            with client.open_udp_socket(FIRST_PORT + flow) as sender:
                sender.connect((SERVICE_IP, 9000))
                sender.send(struct.pack("!I", flow).ljust(size, b"x"))
            time.sleep(0.0005)
        return [set(list_numbers(receiver, timeout)) for receiver in receivers]

    require_condition(lambda: all(flows := send_round(100, 0.2)) and sum(map(len, flows)) == FLOW_COUNT, "both servers get flows")
    time.sleep(1)
    expected_flows, received_count, misrouted_count = send_round(100, 0.5), 0, 0
    for _ in range(ROUND_COUNT):
        for flows, other_flows in zip(send_round(100 if is_control else 1500, 0.005), reversed(expected_flows)):
            received_count, misrouted_count = received_count + len(flows), misrouted_count + len(flows & other_flows)
    if received_count < FLOW_COUNT * ROUND_COUNT // 2:
        raise RuntimeError(f"{received_count} of {FLOW_COUNT * ROUND_COUNT} datagrams have arrived, expected at least half")
    fabric.check_equal(f"datagrams at the other VM, of {received_count}", misrouted_count, 0)


run_scenario(check_product)
