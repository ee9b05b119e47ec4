#!/usr/bin/env python3
"""H17: the first ARP request after a declared IP has moved gets the new owner's MAC. --control announces the move."""
import time

from harness.fabric import run_scenario
from harness.guest_helpers import announce_ips, get_bound_macs, resolve_ips
from harness.guests import Guest
from harness.system import require_condition

VIRTUAL_IP = "192.168.0.200"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]})
    fabric.start_nodes()
    former_owner, new_owner, client = (Guest(fabric, rack) for rack in (1, 2, 3))
    former_owner.run_command(f"ip address add {VIRTUAL_IP}/24 dev eth0")
    former_owner.attach_and_wait(1, managed=True, ips=[former_owner.ip, VIRTUAL_IP])
    new_owner.attach_and_wait(2)
    client.attach_and_wait(3)
    require_condition(lambda: get_bound_macs(fabric, "switch-3").get(VIRTUAL_IP) == former_owner.mac, f"{VIRTUAL_IP} is bound to {former_owner.mac}")
    former_owner.run_command(f"ip address del {VIRTUAL_IP}/24 dev eth0")
    new_owner.run_command(f"ip address add {VIRTUAL_IP}/24 dev eth0")
    if is_control:
        announce_ips(new_owner, [VIRTUAL_IP])
    time.sleep(2)
    fabric.check_equal("MAC in the first reply", resolve_ips(client, [VIRTUAL_IP], 1)[VIRTUAL_IP][:1], [new_owner.mac])


run_scenario(check_product)
