#!/usr/bin/env python3
"""H15: a further MAC stays reachable after the own MAC of its port has moved to another rack. --control omits that move."""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest, receive_all
from harness.system import require_condition

FURTHER_MAC, FURTHER_IP = "02:00:00:00:02:01", "192.168.0.200"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    client, guest = Guest(fabric, 10).attach_and_wait(2), Guest(fabric, 20).attach_and_wait(1, macs=[FURTHER_MAC])
    guest.set_sysctl("ipv4/conf/all/arp_ignore", 1)
    guest.run_command(f"ip link add link eth0 name service address {FURTHER_MAC} up type macvlan mode bridge")
    guest.run_command(f"ip address add {FURTHER_IP}/24 dev service")
    guest.send_frame(encode_frame(BROADCAST_MAC, FURTHER_MAC, 0x806, encode_arp(1, FURTHER_MAC, FURTHER_IP, FURTHER_IP)))
    require_condition(lambda: fabric.get_rack(FURTHER_MAC) == 1, f"{FURTHER_MAC} is learned")
    time.sleep(1)
    if not is_control:
        guest.run_command("ip address flush dev eth0")
        Guest(fabric, 20).attach_and_wait(2)
        fabric.require_vm_state(1, guest.mac, "superseded")
    capture, frame = guest.open_packet_socket(), encode_frame(BROADCAST_MAC, client.mac, 0x88B5, b"payload")
    for _ in range(10):
        client.send_frame(frame)
    fabric.check_equal("broadcasts at the port of the further MAC", receive_all(capture, 1).count(frame), 10)
    fabric.restart_node("rack-1")
    time.sleep(1)
    fabric.check_equal("replies to 10 pings after a restart of its rack process", client.count_ping_replies(FURTHER_IP), 10)


run_scenario(check_product)
