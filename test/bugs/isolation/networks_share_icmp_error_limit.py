#!/usr/bin/env python3
"""Each network gets its own 1,000 ICMP errors a second from a switch, whatever another tenant sends (R6).

Cause: Router.sendError selects one of 64 token buckets by the network's ID modulo 64. IDs are random, so the script creates networks until two share one.

--control selects two networks whose IDs differ modulo 64.
"""
import socket
import time

from harness.fabric import run_scenario
from harness.guests import receive_all
from harness.routing import start_guest
from harness.system import BackgroundCall, repeat_at_interval, require_condition

PROBE_COUNT = 50


def check_product(fabric, is_control):
    fabric.build_configs({1: [1]})
    fabric.start_nodes()
    remainders = {f"network-{number}": int(fabric.call_api("reflector-1", "networks/create", {"name": f"network-{number}", "vni": 5000 + number})["id"], 16) % 64
                  for number in range(65)}
    names = next((left, right) for left in remainders for right in remainders if left < right and (remainders[left] != remainders[right]) == is_control)
    guests = []
    for number, name in enumerate(names, 1):
        fabric.call_api("reflector-1", "networks/add-subnet", {"network": name, "vni": 100 + number, "gateways": ["10.0.1.1/24"]})
        guests.append(start_guest(fabric, number, 1, 100 + number, "10.0.1.11"))
        require_condition(lambda: guests[-1].count_ping_replies("10.0.1.1", 1) == 1, "the gateway answers")
    busy, quiet = (guest.open_udp_socket() for guest in guests)
    with guests[1].enter_namespace():
        errors = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
    load = BackgroundCall(lambda: repeat_at_interval(20000, 0.0002, lambda _: busy.sendto(b"x", ("198.51.100.7", 9))))
    time.sleep(0.5)
    repeat_at_interval(PROBE_COUNT, 0.0537, lambda _: quiet.sendto(b"x", ("198.51.100.7", 9)))
    load.get_result()
    fabric.check_equal(f"Unreachable messages for {PROBE_COUNT} packets of the quiet tenant", len(receive_all(errors, 0.2)), PROBE_COUNT)


run_scenario(check_product)
