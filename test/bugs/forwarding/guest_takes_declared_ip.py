#!/usr/bin/env python3
"""A managed VM keeps the traffic for its declared ip, although another guest of its tenant segment configures that IP too.

The other guest was attached with another ip, and sends one gratuitous ARP. --control omits both steps.
"""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest, receive_all
from harness.system import require_condition

DATAGRAM_COUNT = 20


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]})
    fabric.start_nodes()
    owner, other, client = (Guest(fabric, 10 * rack).attach_and_wait(rack, managed=True) for rack in (1, 2, 3))
    require_condition(lambda: client.count_ping_replies(owner.ip, 2) == 2, "the owner answers pings")
    if not is_control:
        other.run_command(f"ip address add {owner.ip}/24 dev eth0")
        other.send_frame(encode_frame(BROADCAST_MAC, other.mac, 0x806, encode_arp(1, other.mac, owner.ip, owner.ip)))
    time.sleep(3)
    client.run_command("ip neighbor flush dev eth0")
    owner_receiver, other_receiver, sender = owner.open_udp_socket(7000), other.open_udp_socket(7000), client.open_udp_socket()
    for _ in range(DATAGRAM_COUNT):
        sender.sendto(b"payload", (owner.ip, 7000))
        time.sleep(0.01)
    counts = len(receive_all(owner_receiver, 0.5)), len(receive_all(other_receiver, 0.5))
    print(f"state of the owner: {fabric.get_vm_state(1, owner.mac)}")
    fabric.check_equal("datagrams at the owner and at the other guest", counts, (DATAGRAM_COUNT, 0))


run_scenario(check_product)
