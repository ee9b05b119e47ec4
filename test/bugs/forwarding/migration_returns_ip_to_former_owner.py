#!/usr/bin/env python3
"""P5, H17: of two MACs that keep one IP, the later announcement wins. A migration of the former owner is no announcement.

A guest announces the first IP of another, which still has it. Routed packets then reach the new owner, until the former one migrates.
Cause: the migration makes the binding disputed (Segment.FindIPOwner), so the gateway searches. Both guests answer, and an answer to
a search outranks a binding that is not declared (ipClaim.outranks), although its owner answers too.

--control migrates nothing.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import receive_all
from harness.routed_guests import attach_port, create_guest, require_ping, start_routed_fabric


def check_product(fabric, is_control):
    start_routed_fabric(fabric, {1: [1], 2: [2], 3: [3], 4: [4]})
    client, former, owner = create_guest(fabric, 11, 101), create_guest(fabric, 12, 102), create_guest(fabric, 13, 102)
    service_ip = former.ip
    attach_port(fabric, client, 1, ip=client.ip)
    attach_port(fabric, former, 2, managed=False)
    attach_port(fabric, owner, 3, ip=owner.ip)
    require_ping(former, client.ip)
    sender, receivers = client.open_udp_socket(), [guest.open_udp_socket(9000) for guest in (owner, former)]

    def count_arrivals():
        for _ in range(20):
            sender.sendto(b"payload", (service_ip, 9000))
            time.sleep(0.03)
        return [len(receive_all(receiver, 0.2)) for receiver in receivers]

    require_condition(lambda: count_arrivals() == [0, 20], "the client reaches the former owner")
    owner.run_command(f"ip address add {service_ip}/32 dev eth0")
    owner.send_frame(encode_frame(BROADCAST_MAC, owner.mac, 0x806, encode_arp(1, owner.mac, service_ip, service_ip)))
    time.sleep(7)
    require_condition(lambda: count_arrivals() == [20, 0], "the client reaches the new owner")
    if not is_control:
        fabric.migrate_vm(former.mac, 2, 4, 102)
    count_arrivals()
    for delay in (1, 10):
        time.sleep(delay)
        fabric.check_equal("datagrams at [new owner, former owner]", count_arrivals(), [20, 0])
    fabric.run_evpn("show ip --vni 102 -i inventory.yaml")


run_scenario(check_product)
