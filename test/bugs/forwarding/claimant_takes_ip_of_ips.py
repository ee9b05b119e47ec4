#!/usr/bin/env python3
"""H17: the IPv6 and further IPv4 addresses of --ips stay with a silent guest, also after a migration, and fail over between two guests that declare them.

The claimant has no declaration, and announces each IP. --control omits that.
"""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest, receive_all
from harness.system import require_condition

SERVICE_IPS, DATAGRAM_COUNT = ["192.168.0.200", "fd00::200"], 20


def add_service_ips(guest):
    for ip in SERVICE_IPS:
        guest.run_command(f"ip address add {ip} dev eth0" + " nodad preferred_lft 0" * (":" in ip))


def announce_service_ips(guest):
    guest.send_frame(encode_frame(BROADCAST_MAC, guest.mac, 0x806, encode_arp(1, guest.mac, SERVICE_IPS[0], SERVICE_IPS[0])))
    # Setting the MAC makes the kernel advertise each IPv6 address.
    guest.set_sysctl("ipv6/conf/eth0/ndisc_notify", 1)
    guest.run_command(f"ip link set eth0 address {guest.mac}")


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    guests = primary, standby, claimant, *clients = [Guest(fabric, number, has_ipv6=True) for number in range(1, 6)]
    for number, guest in enumerate(guests, 1):
        guest.run_command(f"ip address add fd00::{number}/64 dev eth0 nodad")
    add_service_ips(primary)
    primary.attach_and_wait(1, managed=True, ips=[primary.ip, "fd00::1", *SERVICE_IPS])
    standby.attach_and_wait(2, ips=[standby.ip, "fd00::2", *SERVICE_IPS])
    for guest, rack in (claimant, 2), (clients[0], 2), (clients[1], 3):
        guest.attach_and_wait(rack)
    time.sleep(2)
    for ip in SERVICE_IPS:
        require_condition(lambda: any(row["ip"] == ip and row["mac"] == primary.mac for row in fabric.call_api("switch-3", "bindings", {"limit": 100})), f"{ip} is bound")

    def check_owner(description, owner):
        receivers = [guest.open_udp_socket(7000, "::") for guest in (primary, standby, claimant)]
        senders = [(client.open_udp_socket(0, "::" if ":" in ip else "0.0.0.0"), ip) for client in clients for ip in SERVICE_IPS]
        for _ in range(DATAGRAM_COUNT):
            if not is_control:
                announce_service_ips(claimant)
            for sender, ip in senders:
                sender.sendto(b"payload", (ip, 7000))
            time.sleep(0.05)
        expected = [DATAGRAM_COUNT * len(senders) * (guest is owner) for guest in (primary, standby, claimant)]
        fabric.check_equal(f"datagrams at the primary, standby and claimant {description}", [len(receive_all(receiver, 0.1)) for receiver in receivers], expected)

    if not is_control:
        add_service_ips(claimant)
    check_owner("at first", primary)
    fabric.run_vm_command("migrate", 1, primary.mac, to_rack=3)
    fabric.run_vm_command("migrate", 2, standby.mac, to_rack=1)
    time.sleep(2)
    check_owner("after both have migrated", primary)
    add_service_ips(standby)
    announce_service_ips(standby)
    time.sleep(1)
    check_owner("after the standby's announcement", standby)


run_scenario(check_product)
