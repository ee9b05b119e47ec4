#!/usr/bin/env python3
"""H17: the first ARP request after a guest's undeclared first IPv4 address has moved gets the new owner's MAC. --control announces the move."""
import time

from harness.fabric import run_scenario
from harness.guest_helpers import announce_ips, resolve_ips
from harness.guests import Guest
from harness.system import require_condition


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]})
    fabric.start_nodes()
    former_owner, new_owner, client = Guest(fabric, 1), Guest(fabric, 2).attach_and_wait(2), Guest(fabric, 3).attach_and_wait(3)
    former_owner.attach_to(1)
    ip = former_owner.ip
    announce_ips(former_owner, [ip])
    require_condition(lambda: (fabric.get_address(former_owner.mac, "switch-3") or {}).get("ip") == ip, f"the address of {former_owner.mac} has {ip}")
    time.sleep(1)
    former_owner.run_command(f"ip address del {ip}/24 dev eth0")
    new_owner.run_command(f"ip address add {ip}/24 dev eth0")
    if is_control:
        announce_ips(new_owner, [ip])
    time.sleep(2)
    fabric.check_equal("MAC in the first reply", resolve_ips(client, [ip], 1)[ip][:1], [new_owner.mac])


run_scenario(check_product)
