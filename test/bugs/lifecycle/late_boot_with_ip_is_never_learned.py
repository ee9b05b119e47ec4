#!/usr/bin/env python3
"""H14: a silent guest that was attached with --ip is learned, although it configures that IP 6 s after the attach.

The guest has no IPv6, and is the only VM of its tenant segment in its rack. --control configures the IP before the attach.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest
from harness.system import wait_until


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    client, guest = Guest(fabric, 10).attach_and_wait(2), InterfaceGuest(fabric, 20, "vm1", has_ipv4=is_control)
    guest.attach_to(1, ip=guest.ip)
    time.sleep(6)
    guest.run_command(f"ip address replace {guest.ip}/24 dev eth0")
    wait_until(lambda: fabric.get_vm_state(1, guest.mac) == "durable", 15)
    time.sleep(1)
    fabric.check_equal("replies to 30 pings", client.count_ping_replies(guest.ip, 30), 30)
    fabric.check_equal("state of the VM", fabric.get_vm_state(1, guest.mac), "durable")


run_scenario(check_product)
