#!/usr/bin/env python3
"""A guest behind a tc filter that accepts its frames, as libvirt's policer does, can broadcast a datagram above its MTU.

--control sends it as unicast.
"""
import socket
import time

from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest, receive_all
from harness.system import require_condition, run_command

DATAGRAM_COUNT, REPAIR_TIMEOUT_SECONDS = 5, 2


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    client, guest = Guest(fabric, 10).attach_and_wait(2), InterfaceGuest(fabric, 20, "vm1").attach_and_wait(1, managed=True)
    run_command("tc filter add dev vm1 parent ffff: protocol all u32 match u32 0 0 flowid :1")
    time.sleep(REPAIR_TIMEOUT_SECONDS)
    require_condition(lambda: client.count_ping_replies(guest.ip, 2) == 2, "the guest answers pings")
    receiver, sender = client.open_udp_socket(7001), guest.open_udp_socket(0, guest.ip)
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
    for _ in range(DATAGRAM_COUNT):
        sender.sendto(bytes(2000), (client.ip if is_control else "255.255.255.255", 7001))
    fabric.check_equal("datagrams that the client gets", len(receive_all(receiver, 0.5)), DATAGRAM_COUNT)


run_scenario(check_product)
