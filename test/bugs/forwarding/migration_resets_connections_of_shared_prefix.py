#!/usr/bin/env python3
"""The TCP connections to a shared prefix outlast 'vm migrate' of their VM, as those to its own IP do (R9, R1).

Cause: without a prepared departure, prefixTable.removeVM withdraws the source's declaration before the address has moved.
Router.findDeclaredVM then has no next hop for that VM, so its packets go to the other VM of the prefix, which resets the connections.

--control gives the prefix only to the migrating VM.
"""
import socket
import time

from harness.fabric import run_scenario
from harness.routing import create_network, start_guest
from harness.system import BackgroundCall, require_condition

SERVICE_IP, CONNECTION_COUNT, MIGRATION_COUNT = "203.0.113.10", 20, 4


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]}, reflector_count=2)
    fabric.start_nodes()
    create_network(fabric, "blue", 5001, {101: "10.0.1.1/24", 102: "10.0.2.1/24"})
    client = start_guest(fabric, 11, 1, 101, "10.0.1.11")
    moving = start_guest(fabric, 12, 2, 102, "10.0.2.12", prefixes=[SERVICE_IP + "/32"])
    other = start_guest(fabric, 13, 2, 102, "10.0.2.13", prefixes=[] if is_control else [SERVICE_IP + "/32"])
    for server in (moving, other):
        server.run_command(f"ip address add {SERVICE_IP}/32 dev lo")
        with server.enter_namespace():
            fabric.cleanups.enter_context(socket.create_server(("", 9000), backlog=100))
    require_condition(lambda: client.count_ping_replies(SERVICE_IP, 1) == 1, "the client reaches the prefix")
    time.sleep(1)
    with client.enter_namespace():
        connections = [socket.create_connection((address, 9000), 5) for address in (SERVICE_IP, moving.ip) for _ in range(CONNECTION_COUNT)]
    for connection in connections:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def migrate_repeatedly():
        for number in range(MIGRATION_COUNT):
            time.sleep(0.5)
            fabric.run_vm_command("migrate", 2 + number % 2, moving.mac, to_rack=3 - number % 2, vni=102)

    migrations, reset_indexes = BackgroundCall(migrate_repeatedly), set()
    deadline = float("inf")
    while time.monotonic() < deadline:
        for index, connection in enumerate(connections):
            try:
                connection.send(b"x")
            except ConnectionError:
                reset_indexes.add(index)
        time.sleep(0.01)
        if not migrations.process.is_alive():
            deadline = min(deadline, time.monotonic() + 1)
    migrations.get_result()
    fabric.check_equal("reset connections to the VM's own IP", sum(index >= CONNECTION_COUNT for index in reset_indexes), 0)
    fabric.check_equal("reset connections to the prefix", sum(index < CONNECTION_COUNT for index in reset_indexes), 0)


run_scenario(check_product)
