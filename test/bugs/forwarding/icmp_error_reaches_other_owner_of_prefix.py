#!/usr/bin/env python3
"""Path MTU discovery works for VMs that share a prefix: an ICMP error reaches the VM whose packet has caused it.

Two servers have one service IP. The client is behind a router VM whose route to it has an MTU of 1280, as a VPN gateway has.
Source: docs/routing.md: "VMs with an equal prefix share its flows"; RFC 1191 and RFC 8201 need the error at the sender. RFC 7690
section 2 describes this failure, and Linux avoids it by hashing the quoted packet.
Cause: Router.selectNextHop (internal/edge/irb/nexthops.go) uses packet.HashFlow (internal/codec/packet/flow.go), which hashes an
ICMP error by its outer addresses. Every error of one router goes to one server, so the connections of the other server stall.
--control gives the prefix to one server only.
"""
import concurrent.futures
import contextlib
import socket
import time

from harness.deployment import run_scenario
from harness.routed_guests import Container, attach_port, create_guest, require_ping, start_routed_fabric
from harness.system import start_thread

SERVICE_IPS, SERVICE_PORT = ("203.0.113.10", "2001:db8::10"), 8000
CONNECTION_COUNT, RESPONSE_SIZE, RESPONSE_TIMEOUT = 16, 20000, 8


def start_server(server):
    with server.enter_namespace():
        listener = socket.create_server(("::", SERVICE_PORT), family=socket.AF_INET6, dualstack_ipv6=True)

    def accept_connections():
        while True:
            with listener.accept()[0] as connection:
                connection.sendall(bytes(RESPONSE_SIZE))

    start_thread(accept_connections)


def create_client(fabric, router):
    """Return a host behind router. Its link has an MTU of 1390, so its MSS does not reveal the MTU of the router's routes."""
    client = Container(fabric, 200)
    router.run_command(f"ip link add inner mtu 1390 up type veth peer name eth0 mtu 1390 netns {client.get_namespace_path()}")
    client.run_command("ip link set eth0 up")
    router.set_sysctl("ipv4/ip_forward", 1)
    router.set_sysctl("ipv6/conf/all/forwarding", 1)
    for router_ip, client_ip, flags in (("10.9.0.1", "10.9.0.2", ""), ("fd00:9::1", "fd00:9::2", "nodad")):
        router.run_command(f"ip address add {router_ip} dev inner {flags}")
        router.run_command(f"ip route add {client_ip} dev inner mtu lock 1280")
        client.run_command(f"ip address add {client_ip} dev eth0 {flags}")
        client.run_command(f"ip route add default via {router_ip} dev eth0 onlink")
    return client


def is_response_complete(connection):
    received_size = 0
    with contextlib.suppress(TimeoutError):
        while data := connection.recv(65536):
            received_size += len(data)
    return received_size == RESPONSE_SIZE


def check_product(fabric, is_control):
    start_routed_fabric(fabric)
    for number in (11,) if is_control else (11, 12):
        server = create_guest(fabric, number, 101)
        for ip in SERVICE_IPS:
            server.run_command(f"ip address add {ip} dev lo")
        start_server(server)
        attach_port(fabric, server, number - 10, ips=[server.ip, server.ipv6], prefixes=[SERVICE_IPS[0] + "/32", SERVICE_IPS[1] + "/128"])
    router = attach_port(fabric, create_guest(fabric, 20, 102), 2, prefixes=["10.9.0.0/24", "fd00:9::/64"])
    client = create_client(fabric, router)
    time.sleep(1)
    for ip in SERVICE_IPS:
        require_ping(client, ip)
        with client.enter_namespace():
            connections = [socket.create_connection((ip, SERVICE_PORT), RESPONSE_TIMEOUT) for _ in range(CONNECTION_COUNT)]
        with concurrent.futures.ThreadPoolExecutor(CONNECTION_COUNT) as executor:
            complete_count = sum(executor.map(is_response_complete, connections))
        fabric.check_equal(f"connections to {ip} that get {RESPONSE_SIZE} bytes", complete_count, CONNECTION_COUNT)


run_scenario(check_product)
