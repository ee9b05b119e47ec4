#!/usr/bin/env python3
"""C17, O29: a macvlan's MAC and a virtual MAC of VRRP that are alive in two racks are reported as duplicates.

The guests have rp_filter=2, and send one frame per second from each MAC. --control sets rp_filter=0.
"""
import subprocess
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest

SHARED_IPS, FRAME_COUNT = {"02:00:00:00:02:01": "192.168.0.201", "00:00:5e:00:01:33": "192.168.1.1"}, 30


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    guests = [Guest(fabric, 20 + rack).attach_and_wait(rack, macs=list(SHARED_IPS)) for rack in (1, 2)]
    for guest in guests:
        guest.set_sysctl("ipv4/conf/all/rp_filter", 0 if is_control else 2)
        for index, (mac, ip) in enumerate(SHARED_IPS.items()):
            guest.run_command(f"ip link add link eth0 name service{index} address {mac} up type macvlan mode bridge")
            guest.run_command(f"ip address add {ip}/24 dev service{index}")
            guest.send_frame(encode_frame(BROADCAST_MAC, mac, 0x806, encode_arp(1, mac, ip, ip)))
        time.sleep(0.5)
    for index in range(FRAME_COUNT):
        for mac in SHARED_IPS:
            guests[index % 2].send_frame(encode_frame(BROADCAST_MAC, mac, 0x88B5, b"payload"))
        time.sleep(0.5)
    sockets = ",".join(fabric.get_path(f"switch-{number}.sock") for number in range(1, 5))
    result = subprocess.run([fabric.binary, "duplicates", "--admin", sockets], capture_output=True, text=True, timeout=20)
    fabric.check_equal("MACs that 'evpn duplicates' lists", [mac for mac in SHARED_IPS if mac in result.stdout], list(SHARED_IPS))


run_scenario(check_product)
