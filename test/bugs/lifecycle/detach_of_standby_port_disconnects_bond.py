#!/usr/bin/env python3
"""H14, H15: a silent bond that has failed over is reachable after the detach of its standby port.

Two guests with one MAC emulate the interfaces of an active-backup bond. --control omits the failover.
"""
import time

from harness.fabric import run_scenario
from harness.guest_devices import start_bond


def check_product(fabric, is_control):
    client, primary, backup, active, standby = start_bond(fabric, is_control)
    standby.detach_from_rack()
    time.sleep(2)
    fabric.check_equal("replies to 40 pings of the bond", client.count_ping_replies(primary.ip, 40), 40)
    fabric.check_true("the bond reaches the client", active.count_ping_replies(client.ip, 20) > 0, f"state in rack 2: {fabric.get_vm_state(2, primary.mac)}")


run_scenario(check_product)
