#!/usr/bin/env python3
"""H14, H17: the subnet probe of a guest that repeats ARP requests for over 3 s changes no neighbor entry of another guest.

The standby has mcast_solicit=5, and a macvlan with the service IP and ARP disabled. --control omits the restart of its rack process.
"""
import time

from failover_with_rp_filter_is_lost import SHARED_IP, SHARED_MAC, start_service
from harness.fabric import run_scenario
from harness.guests import Guest, receive_all

DATAGRAM_COUNT = 40


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5]})
    fabric.start_nodes()
    primary, standby = (Guest(fabric, 20 + rack).attach_and_wait(rack, macs=[SHARED_MAC]) for rack in (1, 2))
    client = Guest(fabric, 10).attach_and_wait(3)
    for guest in primary, standby:
        guest.set_sysctl("ipv4/conf/all/arp_ignore", 1)
    standby.set_sysctl("ipv4/neigh/eth0/mcast_solicit", 5)
    start_service(standby)
    client.run_command(f"ip neighbor replace {SHARED_IP} lladdr {SHARED_MAC} dev eth0 nud reachable")
    time.sleep(3)
    standby.run_command("ip link set service arp off")
    start_service(primary)
    time.sleep(3)
    if not is_control:
        fabric.restart_node("rack-2")
    time.sleep(7)
    neighbor_entry = client.run_command(f"ip neighbor show {SHARED_IP}").strip()
    fabric.check_true("neighbor entry of the client", SHARED_MAC in neighbor_entry, f"expected {SHARED_MAC}, got {neighbor_entry}")
    sender, receivers = client.open_udp_socket(), [guest.open_udp_socket(7000) for guest in (standby, primary)]
    for _ in range(DATAGRAM_COUNT):
        sender.sendto(b"payload", (SHARED_IP, 7000))
        time.sleep(0.1)
    fabric.check_equal("datagrams at the standby and the owner", [len(receive_all(receiver, 0.1)) for receiver in receivers], [0, DATAGRAM_COUNT])


run_scenario(check_product)
