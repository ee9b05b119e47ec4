#!/usr/bin/env python3
"""H17, B5: a client keeps the new owner of a service IP while the announcement of the former owner is pending.

The former owner migrates during an outage of the reflector, and then loses the IP. --control migrates it before the outage.
"""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame, pack_hex, pack_ip
from harness.guests import Guest, receive_all
from harness.system import wait_until

SERVICE_IP = "192.168.0.200"


def announce_service_ip(guest):
    guest.send_frame(encode_frame(BROADCAST_MAC, guest.mac, 0x806, encode_arp(1, guest.mac, SERVICE_IP, SERVICE_IP)))


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6], 4: [1, 2]})
    fabric.start_nodes()
    client, former_owner, new_owner = Guest(fabric, 10).attach_and_wait(3), Guest(fabric, 11), Guest(fabric, 12)
    for guest, rack in (former_owner, 1), (new_owner, 2):
        guest.attach_to(rack)
        guest.count_ping_replies(client.ip, 2)
        fabric.require_vm_state(rack, guest.mac, "durable")
    former_owner.run_command(f"ip address add {SERVICE_IP}/32 dev eth0")
    # The neighbor probes that follow the pings end within 7 s.
    time.sleep(7)
    if not is_control:
        fabric.stop_node("reflector-1")
        time.sleep(1)
    fabric.run_vm_command("migrate", 1, former_owner.mac, to_rack=4)
    announce_service_ip(former_owner)
    if is_control:
        fabric.require_vm_state(4, former_owner.mac, "durable")
        fabric.stop_node("reflector-1")
    time.sleep(2)

    former_owner.run_command(f"ip address delete {SERVICE_IP}/32 dev eth0")
    new_owner.run_command(f"ip address add {SERVICE_IP}/32 dev eth0")
    announce_service_ip(new_owner)
    receiver = client.open_packet_socket()
    fabric.check_equal("replies to 40 pings of the service IP", client.count_ping_replies(SERVICE_IP, 40), 40)
    stale_sender = pack_hex(former_owner.mac) + pack_ip(SERVICE_IP)
    stale_count = sum(frame[12:14] == b"\x08\x06" and frame[22:32] == stale_sender for frame in receive_all(receiver, 0.1))
    fabric.check_equal("ARP packets that map the service IP to its former owner", stale_count, 0)

    fabric.start_node("reflector-1")
    fabric.wait_until_settled("reflector-1")
    wait_until(lambda: fabric.get_rack(former_owner.mac) == 4, 10)
    fabric.check_equal("rack of the former owner after the reflector's return", fabric.get_rack(former_owner.mac), 4)
    fabric.check_equal("replies to 10 pings of the former owner's own IP", client.count_ping_replies(former_owner.ip), 10)


run_scenario(check_product)
