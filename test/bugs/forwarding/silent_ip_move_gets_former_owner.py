#!/usr/bin/env python3
"""H17, K22: the first ARP request after an IP has moved gets the new owner's MAC. --control announces the move."""
import time

from harness.fabric import run_scenario
from harness.guest_helpers import announce_ips, get_bound_macs, resolve_ips, take_control_flag
from harness.guests import Guest
from harness.system import require_condition

IS_CONTROL = take_control_flag()
VIRTUAL_IP = "192.168.0.200"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]})
    fabric.start_nodes()
    former_owner, new_owner, client = (Guest(fabric, rack).attach_and_wait(rack) for rack in (1, 2, 3))

    def announce_and_wait(guest):
        announce_ips(guest, [VIRTUAL_IP])
        require_condition(lambda: get_bound_macs(fabric, "switch-3").get(VIRTUAL_IP) == guest.mac, f"{VIRTUAL_IP} is bound to {guest.mac}")

    former_owner.run_command(f"ip address add {VIRTUAL_IP}/24 dev eth0")
    announce_and_wait(former_owner)
    former_owner.run_command(f"ip address del {VIRTUAL_IP}/24 dev eth0")
    new_owner.run_command(f"ip address add {VIRTUAL_IP}/24 dev eth0")
    if IS_CONTROL:
        announce_and_wait(new_owner)
    time.sleep(2)
    fabric.check_equal("MAC in the first reply", resolve_ips(client, [VIRTUAL_IP], 1)[VIRTUAL_IP][:1], [new_owner.mac])


run_scenario(check_product)
