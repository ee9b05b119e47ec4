#!/usr/bin/env python3
"""With 'import: on_demand', a routed flow follows its destination IP to the VM that replaces one of a dead rack (L20, R1).

Earlier, a guest has sent one packet to each of 20,000 unused IPs of that subnet.
Cause: Client.resolveLookup then forgets every resolved IP, so the switch ignores the records of a new owner. Router.RouteCached
looks nothing up, and its version does not cover partialTable.ips.

--control sends to 2,000 unused IPs.
"""
import struct
import time

from harness.fabric import run_scenario
from harness.routing import create_network, list_numbers, start_guest
from harness.system import repeat_at_interval, require_condition, wait_until

SERVICE_IP = "10.2.0.12"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]})
    fabric.update_configs("switch", **{"import": "on_demand", "lookup_threshold": 4})
    fabric.start_nodes()
    create_network(fabric, "blue", 5001, {101: "10.0.1.1/24", 102: "10.2.0.1/16"})
    for number in range(1, 11):
        fabric.attach_durable_vm(3, 0x02ff00 + number, vni=102, managed=True)
    former = start_guest(fabric, 12, 2, 102, SERVICE_IP)
    client = start_guest(fabric, 11, 1, 101, "10.0.1.11")
    sender, scanner, receiver = client.open_udp_socket(), client.open_udp_socket(), former.open_udp_socket(9000)

    def count_arrivals():
        repeat_at_interval(10, 0.02, lambda number: sender.sendto(struct.pack("!I", number), (SERVICE_IP, 9000)))
        return len(list_numbers(receiver, 0.3))

    time.sleep(3)
    require_condition(lambda: count_arrivals() == 10, "the client reaches the first VM")
    repeat_at_interval(2000 if is_control else 20000, 0.0004, lambda number: scanner.sendto(b"x", (f"10.2.{1 + number // 250}.{1 + number % 250}", 9)))
    time.sleep(4)
    fabric.stop_node("rack-2")
    receiver = start_guest(fabric, 13, 3, 102, SERVICE_IP).open_udp_socket(9000)
    wait_until(lambda: count_arrivals() == 10, 30)
    fabric.check_equal("datagrams of 10 at the new VM", count_arrivals(), 10)


run_scenario(check_product)
