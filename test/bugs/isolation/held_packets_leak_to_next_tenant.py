#!/usr/bin/env python3
"""A packet that the gateway holds for a host of one network never reaches a VM of another (R2, S1, R5).

Every node is healthy, and no call is forced. The sender is detached before its subnet is removed.
Cause: Router.advanceSearch passes each held request to Router.route, which replaces request.network by the present network
of the sender's VNI. The hold lasts 3 s, and add-subnet waits only 1 s.

--control lets the hold end before the VNI is given to the other network.
"""
import time

from harness.fabric import run_scenario
from harness.guests import receive_all
from harness.routing import create_network, start_guest
from harness.system import require_condition

SECRET = b"data of blue"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]}, reflector_count=2)
    fabric.start_nodes()
    create_network(fabric, "blue", 5001, {101: "10.0.1.1/24", 102: "10.0.2.1/24"})
    create_network(fabric, "red", 5002, {202: "10.0.2.1/24"})
    blue_client = start_guest(fabric, 11, 1, 101, "10.0.1.11")
    red_receiver = start_guest(fabric, 13, 2, 202, "10.0.2.12").open_udp_socket(9000)
    require_condition(lambda: blue_client.count_ping_replies("10.0.1.1", 1) == 1, "the gateway answers")
    sender = blue_client.open_udp_socket()
    for _ in range(10):
        sender.sendto(SECRET, ("10.0.2.12", 9000))
    time.sleep(3.5 if is_control else 0.05)
    blue_client.detach_from_rack()
    fabric.call_api("reflector-1", "networks/remove-subnet", {"network": "blue", "vni": 101})
    fabric.call_api("reflector-1", "networks/add-subnet", {"network": "red", "vni": 101, "gateways": ["10.0.1.1/24"]})
    start_guest(fabric, 12, 2, 102, "10.0.2.12")
    fabric.check_equal("datagrams of blue at red's server", receive_all(red_receiver, 3).count(SECRET), 0)


run_scenario(check_product)
