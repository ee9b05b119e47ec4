#!/usr/bin/env python3
"""The IPs of --ips belong to a guest that boots after its attach, while it answers for them.

A guest without a declaration uses each IP in one request, and announces nothing. --control configures the IPs before the attach.
"""
import time

from harness.fabric import run_scenario
from harness.guests import InterfaceGuest, receive_all

SERVICE_IPS = {"192.168.0.200": ("/24", "192.168.0.3"), "fd00::200": ("/64 nodad", "fd00::3")}


def add_service_ips(guest):
    for ip, (suffix, _) in SERVICE_IPS.items():
        guest.run_command(f"ip address add {ip}{suffix} dev eth0")


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]})
    fabric.start_nodes()
    owner, claimant, client = [InterfaceGuest(fabric, number, f"vm{number}", has_ipv6=True) for number in (1, 2, 3)]
    client.run_command("ip address add fd00::3/64 dev eth0 nodad")
    if is_control:
        add_service_ips(owner)
    owner.attach_and_wait(1, managed=True, ips=[owner.ip, *SERVICE_IPS])
    claimant.attach_and_wait(2)
    client.attach_and_wait(3)
    time.sleep(3)
    if not is_control:
        add_service_ips(owner)
    time.sleep(2)
    add_service_ips(claimant)
    for ip, (_, client_ip) in SERVICE_IPS.items():
        claimant.open_udp_socket(0, ip).sendto(b"payload", (client_ip, 7000))
    time.sleep(2)
    client.run_command("ip neighbor flush all")
    receivers = [guest.open_udp_socket(7000, "::") for guest in (owner, claimant)]
    for ip in SERVICE_IPS:
        sender = client.open_udp_socket(0, "::" if ":" in ip else "0.0.0.0")
        for _ in range(20):
            sender.sendto(b"payload", (ip, 7000))
            time.sleep(0.1)
        fabric.check_equal(f"datagrams for {ip} at the owner and the claimant", [len(receive_all(receiver, 0.2)) for receiver in receivers], [20, 0])


run_scenario(check_product)
