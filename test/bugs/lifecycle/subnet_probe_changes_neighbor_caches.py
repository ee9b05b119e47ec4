#!/usr/bin/env python3
"""H14, H17: the probes after a failback of a further MAC within 1 s change no neighbor entry of another guest.

The standby keeps its macvlan and the service IP, and disables ARP on it. There is no fault. --control also deletes the IP.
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
    start_service(primary)
    client.run_command(f"ip neighbor replace {SHARED_IP} lladdr {SHARED_MAC} dev eth0 nud reachable")
    time.sleep(3)
    primary.run_command("ip link delete service")
    start_service(standby)
    time.sleep(0.5)
    standby.run_command("ip link set service arp off")
    if is_control:
        standby.run_command(f"ip address delete {SHARED_IP}/24 dev service")
    start_service(primary)
    time.sleep(5)
    neighbor_entry = client.run_command(f"ip neighbor show {SHARED_IP}").strip()
    fabric.check_true("neighbor entry of the client", SHARED_MAC in neighbor_entry, f"expected {SHARED_MAC}, got {neighbor_entry}")
    sender, receivers = client.open_udp_socket(), [guest.open_udp_socket(7000) for guest in (standby, primary)]
    for _ in range(DATAGRAM_COUNT):
        sender.sendto(b"payload", (SHARED_IP, 7000))
        time.sleep(0.1)
    fabric.check_equal("datagrams at the earlier and the new owner", [len(receive_all(receiver, 0.1)) for receiver in receivers], [0, DATAGRAM_COUNT])
    fabric.check_equal("rack of the address", fabric.get_rack(SHARED_MAC), 1)


run_scenario(check_product)
