#!/usr/bin/env python3
"""The gateway reaches every IP of a guest with 100 undeclared ones, as a neighbor in its subnet does (R1, R7, H16).

Cause: a MAC gets at most 64 learned bindings, and bridged senders find the others by flooding. The gateway's search ends only with a
binding (Router.advanceSearch), so it ignores the guest's answer, and reports Host Unreachable each time.

--control gives the guest 60 IPs.
"""
import struct
import time

from harness.fabric import run_scenario
from harness.routing import create_network, list_numbers, start_guest
from harness.system import require_condition


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    create_network(fabric, "blue", 5001, {101: "10.0.1.1/24", 102: "10.0.2.1/24"})
    client, neighbor = start_guest(fabric, 11, 1, 101, "10.0.1.11"), start_guest(fabric, 13, 1, 102, "10.0.2.13")
    server = start_guest(fabric, 12, 2, 102, "10.0.2.12")
    numbers = range(100, 160 if is_control else 200)
    for number in numbers:
        server.run_command(f"ip address add 10.0.2.{number}/24 dev eth0")
    require_condition(lambda: client.count_ping_replies(server.ip, 1) == 1, "blue routes between its subnets")
    receiver = server.open_udp_socket(9000)

    def count_reached_ips(guest):
        """Send one datagram to each IP in each of 4 rounds."""
        sender, reached = guest.open_udp_socket(), set()
        for _ in range(4):
            for number in numbers:
                sender.sendto(struct.pack("!I", number), (f"10.0.2.{number}", 9000))
                time.sleep(0.005)
            reached.update(list_numbers(receiver, 3))
        return len(reached)

    fabric.check_equal("IPs that a VM of another subnet reaches", count_reached_ips(client), len(numbers))
    fabric.check_equal("IPs that a VM of the same subnet reaches", count_reached_ips(neighbor), len(numbers))


run_scenario(check_product)
