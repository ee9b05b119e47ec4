#!/usr/bin/env python3
"""The flows of a shared prefix leave a VM whose device is gone, and whose state is 'failed' (R9).

Cause: the rack keeps the declaration of a failed VM (prefixTable changes only at an attach, update or removal), and its address stays.
Router.findDeclaredVM tests only the path to the rack, so the VM keeps its share until somebody detaches it.

--control detaches the VM instead of deleting its device.
"""
import struct
import time

from harness.fabric import run_scenario
from harness.routing import create_network, list_numbers, start_guest
from harness.system import require_condition

SERVICE_IP, FLOW_COUNT = "203.0.113.10", 100


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]})
    fabric.start_nodes()
    create_network(fabric, "blue", 5001, {101: "10.0.1.1/24", 102: "10.0.2.1/24"})
    client = start_guest(fabric, 11, 1, 101, "10.0.1.11")
    servers = [start_guest(fabric, 10 + rack, rack, 102, f"10.0.2.{10 + rack}", prefixes=[SERVICE_IP + "/32"]) for rack in (2, 3)]
    for server in servers:
        server.run_command(f"ip address add {SERVICE_IP}/32 dev lo")
    senders, receivers = [client.open_udp_socket() for _ in range(FLOW_COUNT)], [server.open_udp_socket(9000) for server in servers]

    def count_delivered_flows():
        for flow, sender in enumerate(senders):
            sender.sendto(struct.pack("!I", flow), (SERVICE_IP, 9000))
            time.sleep(0.002)
        return sum(len(list_numbers(receiver, 0.2)) for receiver in receivers)

    require_condition(lambda: count_delivered_flows() == FLOW_COUNT, "every flow arrives")
    if is_control:
        servers[1].detach_from_rack()
    else:
        servers[1].run_command("ip link delete eth0")
        fabric.require_vm_state(3, servers[1].mac, "failed", 102)
    time.sleep(20)
    fabric.check_equal("flows that arrive 20 s after the loss of one VM", count_delivered_flows(), FLOW_COUNT)


run_scenario(check_product)
