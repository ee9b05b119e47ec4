#!/usr/bin/env python3
"""docs/protocol/recovery.md: a switch "takes no miss for an absence" in a provisional table. R7: the gateway reaches declared IPs.

A partition separates two sites, and the only reflector of one restarts with an empty disk. A switch there then gets its first guest of a
network, which pings a VM of the other site. The gateway answers Host Unreachable, which aborts a connection attempt.

Cause: IsIPResolved (internal/replication/replica/client_partial.go) ignores isProvisional, unlike IsResolved.
--control gives the switch a VM of that network before the faults.
"""
import subprocess
import time

from harness.guests import Guest
from harness.recovery import run_scenario
from harness.routing import create_network, start_guest


def run_ping(client, server, timeout):
    with client.enter_namespace():
        return subprocess.run(["ping", "-n", "-c", "1", "-W", str(timeout), server.ip], capture_output=True, text=True).stdout


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]}, 2)
    fabric.start_nodes()
    create_network(fabric, "blue", 5001, {101: "10.0.1.1/24", 102: "10.0.2.1/24"})
    server = start_guest(fabric, 11, 2, 102, "10.0.2.11")
    client = Guest(fabric, 10, has_ipv4=False, vni=101)
    client.run_command("ip address add 10.0.1.10/24 dev eth0")
    client.run_command("ip route add default via 10.0.1.1")
    if is_control:
        fabric.attach_durable_vm(1, 12, vni=101, managed=True)
    fabric.drop_packets("sites", ["reflector-1", "switch-1"], ["reflector-2", "switch-2"])
    fabric.stop_node("reflector-1")
    fabric.replace_disk(1)
    fabric.start_node("reflector-1")
    time.sleep(5)
    client.attach_to(1, mac=client.mac, ip="10.0.1.10", managed=True)
    output = run_ping(client, server, 5) + run_ping(client, server, 5)
    fabric.check_equal("ICMP errors while no reflector in reach serves", output.count("Host Unreachable"), 0)
    fabric.end_faults()
    fabric.wait_until_settled(*fabric.configs)
    fabric.check_true("reply after the heal", " 1 received" in run_ping(client, server, 3))


run_scenario(check_product)
