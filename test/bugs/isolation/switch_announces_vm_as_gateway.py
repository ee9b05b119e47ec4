#!/usr/bin/env python3
"""No VM takes the gateway's address in the caches of other guests (P3, R6).

The tenant's former router VM has --ip 10.0.1.1, which add-subnet then gives to the gateway. That VM is rebuilt with another MAC.
Cause: NeighborCache.AnnounceRouteIP makes each switch send a gratuitous ARP for an IP that has a new owner, and does not exclude a gateway's.

--control gives both VMs the IP 10.0.1.2.
"""
import time

from harness.fabric import run_scenario
from harness.routing import create_network, start_guest
from harness.system import require_condition


def check_product(fabric, is_control):
    router_ip = "10.0.1.2" if is_control else "10.0.1.1"
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    fabric.attach_vm(2, vni=101, mac="02:00:00:00:05:01", ip=router_ip, managed=True)
    create_network(fabric, "blue", 5001, {101: "10.0.1.1/24", 102: "10.0.2.1/24"})
    client, server = start_guest(fabric, 11, 1, 101, "10.0.1.11"), start_guest(fabric, 12, 2, 102, "10.0.2.12")
    require_condition(lambda: client.count_ping_replies(server.ip, 1) == 1, "blue routes between its subnets")
    time.sleep(1.1)
    fabric.detach_vm(2, "02:00:00:00:05:01", vni=101)
    fabric.attach_vm(2, vni=101, mac="02:00:00:00:05:02", ip=router_ip, managed=True)
    time.sleep(0.5)
    print(client.run_command("ip neighbor show 10.0.1.1"), end="")
    fabric.check_equal("replies to 20 routed pings", client.count_ping_replies(server.ip, 20), 20)


run_scenario(check_product)
