#!/usr/bin/env python3
"""B3, C14, H15: a further MAC that fails over while the reflector is down is learned in its new rack.

The guests have rp_filter=2, and announce the IP by gratuitous ARP. --control leaves the reflector running.
"""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest, receive_all

SHARED_MAC, SHARED_IP, DATAGRAM_COUNT = "02:00:00:00:02:01", "192.168.0.201", 80


def add_service_ip(guest, ip):
    guest.run_command(f"ip address add {ip}/24 dev service")
    guest.send_frame(encode_frame(BROADCAST_MAC, SHARED_MAC, 0x806, encode_arp(1, SHARED_MAC, ip, ip)))


def start_service(guest):
    guest.run_command(f"ip link add link eth0 name service address {SHARED_MAC} up type macvlan mode bridge")
    add_service_ip(guest, SHARED_IP)


def check_product(fabric, is_control, arp_announce=0):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5]})
    fabric.start_nodes()
    primary, standby = (Guest(fabric, 20 + rack).attach_and_wait(rack, macs=[SHARED_MAC]) for rack in (1, 2))
    client = Guest(fabric, 10).attach_and_wait(3)
    for guest in primary, standby:
        guest.set_sysctl("ipv4/conf/all/arp_ignore", 1)
        guest.set_sysctl("ipv4/conf/all/arp_announce", arp_announce)
    start_service(primary)
    time.sleep(3)
    for guest in primary, standby:
        guest.set_sysctl("ipv4/conf/all/rp_filter", 2)
    client.run_command(f"ip neighbor replace {SHARED_IP} lladdr {SHARED_MAC} dev eth0 nud reachable")
    if not is_control:
        fabric.stop_node("reflector-1")
    time.sleep(0.4)
    primary.run_command("ip link delete service")
    start_service(standby)
    time.sleep(1.2)
    if not is_control:
        fabric.start_node("reflector-1")
        fabric.wait_until_settled("reflector-1")
    time.sleep(1.5)
    sender, receiver = client.open_udp_socket(), standby.open_udp_socket(7000)
    for _ in range(DATAGRAM_COUNT):
        sender.sendto(b"payload", (SHARED_IP, 7000))
        time.sleep(0.1)
    fabric.check_equal("datagrams that the standby receives in 8 s", len(receive_all(receiver, 0.1)), DATAGRAM_COUNT)
    fabric.check_equal("rack of the address", fabric.get_rack(SHARED_MAC), 2)


if __name__ == "__main__":
    run_scenario(check_product)
