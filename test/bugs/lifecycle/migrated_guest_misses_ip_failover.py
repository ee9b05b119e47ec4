#!/usr/bin/env python3
"""H17, H18: a guest learns of an IP's new owner that announces itself just after the guest's migration. --control waits 0.5 s."""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest

SERVICE_IP = "192.168.0.200"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    # The guest of rack 2 makes that a destination of broadcasts before the migration.
    old_owner, new_owner, _, migrant = (Guest(fabric, number).attach_and_wait(rack, managed=True) for number, rack in ((10, 3), (11, 3), (12, 2), (20, 1)))
    old_owner.run_command(f"ip address add {SERVICE_IP}/24 dev eth0")
    if migrant.count_ping_replies(SERVICE_IP, 12) == 0:
        raise RuntimeError(f"{SERVICE_IP} does not answer before the migration")
    old_owner.run_command(f"ip address delete {SERVICE_IP}/24 dev eth0")
    new_owner.run_command(f"ip address add {SERVICE_IP}/24 dev eth0")
    migrant.migrate_to(2)
    time.sleep(0.5 if is_control else 0)
    new_owner.send_frame(encode_frame(BROADCAST_MAC, new_owner.mac, 0x806, encode_arp(1, new_owner.mac, SERVICE_IP, SERVICE_IP)))
    time.sleep(1)
    neighbor = migrant.run_command(f"ip neighbor show {SERVICE_IP}").strip()
    fabric.check_true(f"the guest has {new_owner.mac} for the IP", new_owner.mac in neighbor, neighbor)


run_scenario(check_product)
