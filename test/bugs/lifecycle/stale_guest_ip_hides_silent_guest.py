#!/usr/bin/env python3
"""H12, H14: a silent guest is learned again after a long outage of its rack process, also if it has held a second IP before.

--control leaves the second IP out.
"""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest
from harness.system import require_condition, wait_until

SERVICE_IP = "192.168.0.200"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    for number in range(1, 5):
        fabric.configs[f"switch-{number}"]["address_timeout"] = "8s"
    fabric.start_nodes()
    client, guest = Guest(fabric, 10).attach_and_wait(2), Guest(fabric, 20)
    guest.attach_to(1)
    guest.count_ping_replies(client.ip, 2)
    fabric.require_vm_state(1, guest.mac, "durable")
    time.sleep(7)
    if not is_control:
        guest.run_command(f"ip address add {SERVICE_IP}/32 dev eth0")
        for _ in range(6):
            guest.send_frame(encode_frame(BROADCAST_MAC, guest.mac, 0x806, encode_arp(1, guest.mac, SERVICE_IP, SERVICE_IP)))
            time.sleep(0.2)
        guest.run_command(f"ip address del {SERVICE_IP}/32 dev eth0")
    fabric.stop_node("rack-1")
    require_condition(lambda: fabric.get_rack(guest.mac) is None, "the address times out", 25)
    time.sleep(1)
    fabric.start_node("rack-1")
    wait_until(lambda: fabric.get_rack(guest.mac) == 1, 10)
    fabric.check_equal("rack of the address", fabric.get_rack(guest.mac), 1)
    fabric.check_equal("replies to 10 pings", client.count_ping_replies(guest.ip), 10)


run_scenario(check_product)
