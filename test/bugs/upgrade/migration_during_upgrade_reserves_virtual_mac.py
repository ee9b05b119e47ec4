#!/usr/bin/env python3
"""A VRRP master that migrates from a rack process of 0.3 does not keep the backup in its new rack from using the virtual MAC.

Neither port lists that MAC. With --control the source is upgraded too.
"""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest
from harness.previous_release import start_mixed_nodes
from harness.system import require_condition

VIRTUAL_MAC, SERVICE_IP = "00:00:5e:00:01:07", "192.168.0.200"


def become_master(guest):
    guest.run_command(f"ip link add vrrp link eth0 address {VIRTUAL_MAC} up type macvlan")
    guest.run_command(f"ip address add {SERVICE_IP}/32 dev vrrp")
    guest.send_frame(encode_frame(BROADCAST_MAC, VIRTUAL_MAC, 0x806, encode_arp(1, VIRTUAL_MAC, SERVICE_IP, SERVICE_IP)))


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]})
    start_mixed_nodes(fabric, [] if is_control else ["rack-1"])
    master, backup, client = [Guest(fabric, number).attach_and_wait(number) for number in (1, 2, 3)]
    client.run_command(f"ip neighbor replace {SERVICE_IP} lladdr {VIRTUAL_MAC} dev eth0")
    become_master(master)
    require_condition(lambda: fabric.get_rack(VIRTUAL_MAC) == 1, "the virtual MAC is in rack 1")
    fabric.run_vm_command("migrate", 1, master.mac, to_rack=2)
    require_condition(lambda: fabric.get_rack(VIRTUAL_MAC) == 2, "the virtual MAC is in rack 2")
    master.run_command("ip link delete vrrp")
    become_master(backup)
    time.sleep(1)
    fabric.check_equal("replies after the failover", client.count_ping_replies(SERVICE_IP), 10)


run_scenario(check_product)
