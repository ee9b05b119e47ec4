#!/usr/bin/env python3
"""H17: no frame of a guest that configures another VM's declared IP redirects a client, wherever the three are.

The claimant announces the IP, uses it in requests and answers for it, while the clients send and resolve. It then gets the IP
when the owner removes it, and loses it when the owner uses it again. --control gives the claimant another IP instead.
"""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest, receive_all
from harness.system import require_condition

ROUND_COUNT = 30


def count_datagrams(clients, owner, claimant, run_round=lambda index: None):
    with owner.open_udp_socket(7000) as owner_receiver, claimant.open_udp_socket(7000) as claimant_receiver:
        senders = [client.open_udp_socket() for client in clients]
        for index in range(ROUND_COUNT):
            run_round(index)
            for sender in senders:
                sender.sendto(b"payload", (owner.ip, 7000))
            time.sleep(0.03)
        return len(receive_all(owner_receiver, 0.3)), len(receive_all(claimant_receiver, 0.1))


def check_pair(fabric, clients, owner, claimant, description, is_control):
    ip, total = "192.168.0.250" if is_control else owner.ip, ROUND_COUNT * len(clients)

    def claim_ip(index):
        client = clients[index % len(clients)]
        claimant.send_frame(encode_frame(BROADCAST_MAC, claimant.mac, 0x806, encode_arp(1, claimant.mac, ip, ip)))
        claimant.send_frame(encode_frame(client.mac, claimant.mac, 0x806, encode_arp(1, claimant.mac, ip, client.ip)))
        claimant.send_frame(encode_frame(client.mac, claimant.mac, 0x806, encode_arp(2, claimant.mac, ip, ip, claimant.mac)))
        if index % 7 == 6:
            client.run_command("ip neighbor flush dev eth0")

    for client in clients:
        require_condition(lambda: client.count_ping_replies(owner.ip, 1), "the owner answers pings")
    claimant.run_command(f"ip address add {ip}/32 dev eth0")
    fabric.check_equal(f"{description}: datagrams at the owner and the claimant", count_datagrams(clients, owner, claimant, claim_ip), (total, 0))
    if is_control:
        return
    owner.run_command(f"ip address delete {ip}/24 dev eth0")
    claim_ip(0)
    time.sleep(1)
    fabric.check_equal(f"{description}: the same without the IP in the owner", count_datagrams(clients, owner, claimant), (0, total))
    owner.run_command(f"ip address add {ip}/24 dev eth0")
    owner.count_ping_replies(clients[0].ip, 1)
    time.sleep(0.5)
    fabric.check_equal(f"{description}: the same after its return", count_datagrams(clients, owner, claimant), (total, 0))


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    clients = [Guest(fabric, rack).attach_and_wait(rack) for rack in (1, 2, 3)]
    for index, (is_managed, claimant_rack, has_ip) in enumerate([(True, 2, True), (False, 1, True), (False, 2, False), (True, 1, False)]):
        owner, claimant = Guest(fabric, 10 + index).attach_and_wait(1, managed=is_managed), Guest(fabric, 20 + index, has_ipv4=has_ip)
        if has_ip:
            claimant.attach_and_wait(claimant_rack)
        else:
            claimant.attach_to(claimant_rack)
        check_pair(fabric, clients, owner, claimant, f"managed {is_managed}, claimant in rack {claimant_rack} with an IP {has_ip}", is_control)


run_scenario(check_product)
