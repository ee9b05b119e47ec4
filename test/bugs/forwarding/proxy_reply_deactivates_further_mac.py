#!/usr/bin/env python3
"""B3, H15: a further MAC is reachable after a failover during which a VM of the new rack has asked for its IP.

The reflector is paused for about 30 ms, which stands for its round trip time. --control omits the ARP request.
"""
import signal
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest
from harness.system import require_condition

SHARED_MAC, SHARED_IP = "02:00:00:00:02:01", "192.168.0.200"


def start_service(guest):
    guest.run_command(f"ip link add link eth0 name service address {SHARED_MAC} up type macvlan mode bridge")
    guest.run_command(f"ip address add {SHARED_IP}/24 dev service")
    guest.send_frame(encode_frame(BROADCAST_MAC, SHARED_MAC, 0x806, encode_arp(1, SHARED_MAC, SHARED_IP, SHARED_IP)))


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    remote_client, local_client = Guest(fabric, 10).attach_and_wait(3), Guest(fabric, 11).attach_and_wait(2)
    former_owner, new_owner = Guest(fabric, 20, has_ipv4=False), Guest(fabric, 21, has_ipv4=False)
    for rack, guest in enumerate((former_owner, new_owner), 1):
        guest.set_sysctl("ipv4/conf/all/arp_ignore", 1)
        guest.attach_to(rack, macs=[SHARED_MAC], managed=True)
    start_service(former_owner)
    require_condition(lambda: remote_client.count_ping_replies(SHARED_IP, 2) == 2, "the former owner answers pings")
    time.sleep(7)
    former_owner.run_command("ip link delete service")
    fabric.processes["reflector-1"].send_signal(signal.SIGSTOP)
    start_service(new_owner)
    time.sleep(0.005)
    if not is_control:
        local_client.send_frame(encode_frame(BROADCAST_MAC, local_client.mac, 0x806, encode_arp(1, local_client.mac, local_client.ip, SHARED_IP)))
    time.sleep(0.02)
    fabric.processes["reflector-1"].send_signal(signal.SIGCONT)
    time.sleep(2)
    fabric.check_equal("rack of the further MAC", fabric.get_rack(SHARED_MAC), 2)
    fabric.check_equal("replies to 50 pings from rack 3", remote_client.count_ping_replies(SHARED_IP, 50), 50)


run_scenario(check_product)
