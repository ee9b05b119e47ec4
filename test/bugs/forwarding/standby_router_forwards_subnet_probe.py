#!/usr/bin/env python3
"""H14: the probes after a failover between two routers cause no packet to another guest.

Both routers keep a macvlan with the shared MAC, and only the active one has the service IP. Another guest has the other host address of its /30.
--control disables IP forwarding.
"""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest, receive_all
from harness.system import require_condition

SHARED_MAC, SHARED_IP = "02:00:00:00:02:01", "192.168.0.201"


def add_service_ip(fabric, router):
    router.run_command(f"ip address add {SHARED_IP}/24 dev service")
    router.send_frame(encode_frame(BROADCAST_MAC, SHARED_MAC, 0x806, encode_arp(1, SHARED_MAC, SHARED_IP, SHARED_IP)))
    require_condition(lambda: fabric.get_rack(SHARED_MAC) == router.rack, f"{SHARED_MAC} is learned in rack {router.rack}")


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    routers = [Guest(fabric, 20 + rack).attach_and_wait(rack, macs=[SHARED_MAC]) for rack in (1, 2)]
    other_guest = Guest(fabric, 202).attach_and_wait(3)
    time.sleep(3)
    for router in routers:
        router.set_sysctl("ipv4/conf/all/arp_ignore", 1)
        router.set_sysctl("ipv4/ip_forward", int(not is_control))
        router.run_command(f"ip link add link eth0 name service address {SHARED_MAC} up type macvlan mode bridge")
    add_service_ip(fabric, routers[0])
    time.sleep(3)
    receiver, error_counts = other_guest.open_packet_socket(), []
    for _ in range(4):
        routers[0].run_command(f"ip address delete {SHARED_IP}/24 dev service")
        routers.reverse()
        add_service_ip(fabric, routers[0])
        error_counts.append(sum(frame[12:14] == b"\x08\x00" and frame[23] == 1 for frame in receive_all(receiver, 4)))
    fabric.check_equal(f"ICMP errors that {other_guest.ip} receives after each failover", error_counts, [0] * 4)


run_scenario(check_product)
