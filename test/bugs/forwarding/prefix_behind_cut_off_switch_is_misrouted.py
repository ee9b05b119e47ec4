#!/usr/bin/env python3
"""A prefix stays routed to its VM while that VM's switches have no reflector, but their links and tunnels work (R9, B5, C11).

Another VM of the network has the default route. Packets for the first VM's own IP keep arriving.
Cause: Router.hasPath asks only whether a reflector hears a switch of the rack, and starts no path search.
Router.selectNextHop then takes the shorter prefix.

--control cuts no switch off.
"""
import struct
import time

from harness.fabric import run_scenario
from harness.routing import create_network, list_numbers, start_guest
from harness.system import require_condition

POD_IP = "10.244.1.7"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2, 3]}, reflector_count=2)
    fabric.start_nodes()
    create_network(fabric, "blue", 5001, {101: "10.0.1.1/24", 102: "10.0.2.1/24"})
    client, server = start_guest(fabric, 11, 1, 101, "10.0.1.11"), start_guest(fabric, 12, 2, 102, "10.0.2.12", prefixes=["10.244.1.0/24"])
    default_router = start_guest(fabric, 13, 1, 102, "10.0.2.13", prefixes=["0.0.0.0/0"])
    for guest in (server, default_router):
        guest.run_command(f"ip address add {POD_IP}/32 dev lo")
    sender, receivers = client.open_udp_socket(), [guest.open_udp_socket(9000) for guest in (server, default_router)]

    def count_arrivals(destination):
        """Return how many of 20 datagrams reach the server, and how many the default router."""
        for number in range(20):
            sender.sendto(struct.pack("!I", number), (destination, 9000))
            time.sleep(0.02)
        return [len(list_numbers(receiver, 0.2)) for receiver in receivers]

    require_condition(lambda: count_arrivals(POD_IP) == count_arrivals(server.ip) == [20, 0], "the client reaches the server and its prefix")
    if not is_control:
        switches, reflectors = "{127.0.1.2, 127.0.1.3}", "{127.0.0.1, 127.0.0.2}"
        fabric.set_drop_rules([f"ip saddr {switches} ip daddr {reflectors}", f"ip saddr {reflectors} ip daddr {switches}"])
    for delay in (3, 10):
        time.sleep(delay)
        fabric.check_equal("datagrams for the server's IP at [server, default router]", count_arrivals(server.ip), [20, 0])
        fabric.check_equal("datagrams for its prefix at [server, default router]", count_arrivals(POD_IP), [20, 0])


run_scenario(check_product)
