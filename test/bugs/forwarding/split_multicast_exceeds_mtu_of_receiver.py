#!/usr/bin/env python3
"""H18: a guest behind an accepting tc filter can broadcast a fragmented datagram to a guest with the same MTU.

Both guests have an MTU of 1300, and the sender's interface has 1390.

Cause: such fragments are dropped, and splitting a reassembled datagram at the MTU of the interface would fail here too. --control omits the filter.
"""
import socket
import time

from harness.fabric import run_scenario
from harness.guests import InterfaceGuest, receive_all
from harness.system import require_condition, run_command

GUEST_MTU, DATAGRAM_COUNT, REPAIR_TIMEOUT_SECONDS = 1300, 5, 2


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    source, destination = InterfaceGuest(fabric, 20, "vm1"), InterfaceGuest(fabric, 21, "vm2")
    for rack, guest in enumerate((source, destination), 1):
        guest.run_command(f"ip link set eth0 mtu {GUEST_MTU}")
        guest.attach_and_wait(rack, managed=True)
    if not is_control:
        run_command("tc filter add dev vm1 parent ffff: protocol all u32 match u32 0 0 flowid :1")
    time.sleep(REPAIR_TIMEOUT_SECONDS)
    require_condition(lambda: source.count_ping_replies(destination.ip, 2) == 2, "the destination answers pings")
    receiver, sender = destination.open_udp_socket(7001), source.open_udp_socket(0, source.ip)
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
    for _ in range(DATAGRAM_COUNT):
        sender.sendto(bytes(3000), ("255.255.255.255", 7001))
    fabric.check_equal("datagrams that the destination receives", len(receive_all(receiver, 0.5)), DATAGRAM_COUNT)


run_scenario(check_product)
