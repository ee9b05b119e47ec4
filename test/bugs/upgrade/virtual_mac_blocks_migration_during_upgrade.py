#!/usr/bin/env python3
"""A guest that has used a virtual MAC of VRRP can migrate to a rack process that is not upgraded yet. --control sends nothing from that MAC."""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest
from harness.previous_release import start_mixed_nodes

VIRTUAL_MAC, SERVICE_IP = "00:00:5e:00:01:07", "192.168.0.200"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    start_mixed_nodes(fabric, ["rack-2"])
    guest = Guest(fabric, 1).attach_and_wait(1)
    if not is_control:
        guest.send_frame(encode_frame(BROADCAST_MAC, VIRTUAL_MAC, 0x806, encode_arp(1, VIRTUAL_MAC, SERVICE_IP, SERVICE_IP)))
    time.sleep(0.5)
    fabric.check_equal("error of vm migrate", fabric.run_vm_command("migrate", 1, guest.mac, to_rack=2, must_succeed=False).stderr, "")


run_scenario(check_product)
