#!/usr/bin/env python3
"""No packet of a detached VM reaches the tenant that gets its VNI next (R2, S1, R5).

Every node is healthy, and no call is forced. The VM has an egress rate of 100 kbit/s, and has just sent 30 KB.
Cause: shaper.releaseFrames sends the queue of a detached port for as long as that takes: 2.6 s for 32 KB at this rate.
bridge.forwardLateFrame does not compare the VNI's network with the one at the time of sending, and add-subnet waits only 1 s.

--control attaches the VM without an egress rate.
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
    blue_client = start_guest(fabric, 11, 1, 101, "10.0.1.11", egress_bits_per_second=0 if is_control else 100_000)
    blue_server, red_server = start_guest(fabric, 12, 2, 102, "10.0.2.12"), start_guest(fabric, 13, 2, 202, "10.0.2.12")
    require_condition(lambda: blue_client.count_ping_replies(blue_server.ip, 1) == 1, "blue routes between its subnets")
    sender, blue_receiver, red_receiver = blue_client.open_udp_socket(), blue_server.open_udp_socket(9000), red_server.open_udp_socket(9000)
    for _ in range(30):
        sender.sendto(SECRET.ljust(1000), (blue_server.ip, 9000))
    time.sleep(0.05)
    blue_client.detach_from_rack()
    fabric.call_api("reflector-1", "networks/remove-subnet", {"network": "blue", "vni": 101})
    fabric.call_api("reflector-1", "networks/add-subnet", {"network": "red", "vni": 101, "gateways": ["10.0.1.1/24"]})
    leaked = [payload for payload in receive_all(red_receiver, 4) if SECRET in payload]
    print(f"blue's server has {len(receive_all(blue_receiver, 0.01))} of 30 datagrams")
    fabric.check_equal("datagrams of blue at red's server", len(leaked), 0)


run_scenario(check_product)
