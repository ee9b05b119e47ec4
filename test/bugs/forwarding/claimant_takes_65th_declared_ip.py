#!/usr/bin/env python3
"""Each of the up to 256 IPs of --ips stays with its guest while that answers for it.

A guest without a declaration announces the 100th IP once. With --control it announces the 10th.
"""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import InterfaceGuest, receive_all


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]})
    fabric.start_nodes()
    owner, claimant, client = [InterfaceGuest(fabric, number, f"vm{number}") for number in (1, 2, 3)]
    ips = [f"192.168.0.{number}" for number in range(101, 201)]
    for ip in ips:
        owner.run_command(f"ip address add {ip}/24 dev eth0")
    owner.attach_to(1, managed=True, ips=[owner.ip, *ips])
    claimant.attach_and_wait(2)
    client.attach_and_wait(3)
    time.sleep(2)
    contested_ip = ips[9 if is_control else 99]
    client.count_ping_replies(contested_ip, 2)
    claimant.run_command(f"ip address add {contested_ip}/24 dev eth0")
    claimant.send_frame(encode_frame(BROADCAST_MAC, claimant.mac, 0x806, encode_arp(1, claimant.mac, contested_ip, contested_ip)))
    time.sleep(2)
    client.run_command("ip neighbor flush all")
    receivers, sender = [guest.open_udp_socket(7000) for guest in (owner, claimant)], client.open_udp_socket()
    for _ in range(20):
        sender.sendto(b"payload", (contested_ip, 7000))
        time.sleep(0.1)
    fabric.check_equal("datagrams at the owner and the claimant", [len(receive_all(receiver, 0.2)) for receiver in receivers], [20, 0])


run_scenario(check_product)
