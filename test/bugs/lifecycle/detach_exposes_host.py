#!/usr/bin/env python3
"""A running guest cannot reach the host's stack after 'vm detach'. --control omits the detach."""
import socket

from harness.fabric import run_scenario
from harness.guests import InterfaceGuest, receive_all
from harness.system import run_command

DATAGRAM_COUNT = 20


def check_product(fabric, is_control):
    fabric.build_configs({1: [1]})
    fabric.start_nodes()
    guest = InterfaceGuest(fabric, 20, "vm1").attach_and_wait(1, managed=True)
    if not is_control:
        fabric.run_vm_command("detach", 1, guest.mac)
    print(run_command("ip -brief link show vm1"))
    host_receiver, sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), guest.open_udp_socket(0, guest.ip)
    host_receiver.bind(("0.0.0.0", 7001))
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
    for _ in range(DATAGRAM_COUNT):
        sender.sendto(b"tenant payload", ("255.255.255.255", 7001))
    fabric.check_equal("datagrams of the guest that the host's stack gets", len(receive_all(host_receiver, 0.5)), 0)


run_scenario(check_product)
