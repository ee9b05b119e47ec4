#!/usr/bin/env python3
"""H14: a silent guest keeps its address by answering ARP, also with an IPv4 address that it has removed and restored.

--control leaves the removal out.
"""
import time

from harness.fabric import run_scenario
from harness.frames import encode_frame
from harness.guests import Guest

ADDRESS_TIMEOUT = 3


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    for number in range(1, 5):
        fabric.configs[f"switch-{number}"]["address_timeout"] = f"{ADDRESS_TIMEOUT}s"
    fabric.start_nodes()
    client, guest = Guest(fabric, 10).attach_and_wait(2), Guest(fabric, 20)
    guest.attach_to(1)
    guest.count_ping_replies(client.ip)
    fabric.require_vm_state(1, guest.mac, "durable")
    if not is_control:
        guest.run_command("ip address flush dev eth0")
    for _ in range(3 * ADDRESS_TIMEOUT * 4):
        guest.send_frame(encode_frame(client.mac, guest.mac, 0x88B6, b""))
        time.sleep(0.25)
    guest.run_command(f"ip address replace {guest.ip}/24 dev eth0")
    time.sleep(3 * ADDRESS_TIMEOUT)
    fabric.check_equal("rack of the address", fabric.get_rack(guest.mac), 1)
    fabric.check_equal("replies to 10 pings", client.count_ping_replies(guest.ip), 10)


run_scenario(check_product)
