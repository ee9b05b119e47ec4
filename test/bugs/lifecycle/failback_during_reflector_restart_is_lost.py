#!/usr/bin/env python3
"""B3, C14, H15: a further MAC that fails over and back while the reflector restarts is learned in the rack that has sent last.

The guests have rp_filter=2, and announce each failover by gratuitous ARP. --control leaves the reflector running.
"""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest, receive_all
from harness.system import require_condition

SHARED_MAC, SHARED_IP, DATAGRAM_COUNT = "02:00:00:00:02:01", "192.168.0.201", 100


def start_service(guest):
    guest.run_command(f"ip link add link eth0 name service address {SHARED_MAC} up type macvlan mode bridge")
    guest.run_command(f"ip address add {SHARED_IP}/24 dev service")
    guest.send_frame(encode_frame(BROADCAST_MAC, SHARED_MAC, 0x806, encode_arp(1, SHARED_MAC, SHARED_IP, SHARED_IP)))


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    primary, standby = (Guest(fabric, 20 + rack).attach_and_wait(rack, macs=[SHARED_MAC]) for rack in (1, 2))
    client = Guest(fabric, 10).attach_and_wait(3)
    time.sleep(3)
    for guest in primary, standby:
        guest.set_sysctl("ipv4/conf/all/arp_ignore", 1)
        guest.set_sysctl("ipv4/conf/all/arp_announce", 2)
        guest.set_sysctl("ipv4/conf/all/rp_filter", 2)
    start_service(standby)
    time.sleep(1.2)
    standby.run_command("ip link delete service")
    start_service(primary)
    require_condition(lambda: fabric.get_rack(SHARED_MAC) == 1, f"{SHARED_MAC} is learned in rack 1")
    # A ping would start neighbor probes, whose answers repair the location.
    client.run_command(f"ip neighbor replace {SHARED_IP} lladdr {SHARED_MAC} dev eth0 nud reachable")
    time.sleep(2)
    if not is_control:
        fabric.stop_node("reflector-1")
    for former_owner, new_owner in (primary, standby), (standby, primary):
        former_owner.run_command("ip link delete service")
        start_service(new_owner)
        time.sleep(0.15)
    if not is_control:
        fabric.start_node("reflector-1")
        fabric.wait_until_settled("reflector-1")
    time.sleep(1.5)
    sender, receiver = client.open_udp_socket(), primary.open_udp_socket(7000)
    for _ in range(DATAGRAM_COUNT):
        sender.sendto(b"payload", (SHARED_IP, 7000))
        time.sleep(0.1)
    fabric.check_equal("datagrams that the primary receives in 10 s", len(receive_all(receiver, 0.1)), DATAGRAM_COUNT)
    fabric.check_equal("rack of the address", fabric.get_rack(SHARED_MAC), 1)


run_scenario(check_product)
