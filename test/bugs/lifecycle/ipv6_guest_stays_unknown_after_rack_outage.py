#!/usr/bin/env python3
"""H12, H14: a silent IPv6-only guest is learned again after its rack process has been down until its tombstone was collected.

--control keeps the default tombstone_retention, so the switches still have the guest's bindings.
"""
import time

from harness.fabric import run_scenario
from harness.guests import InterfaceGuest
from harness.system import require_condition, wait_until


def attach_ipv6_guest(fabric, number, rack):
    guest = InterfaceGuest(fabric, number, f"vm{number}", has_ipv4=False, has_ipv6=True)
    guest.ip = f"fd00::{number}"
    # A host with static addresses, or one that has a router, sends no further router solicitation.
    guest.set_sysctl("ipv6/conf/eth0/accept_ra", 0)
    guest.run_command(f"ip address add {guest.ip}/64 dev eth0")
    guest.attach_to(rack)
    return guest


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    for number in range(1, 5):
        fabric.configs[f"switch-{number}"]["address_timeout"] = "3s"
    if not is_control:
        fabric.configs["reflector-1"]["tombstone_retention"] = "2s"
    fabric.start_nodes()
    client, guest = attach_ipv6_guest(fabric, 10, 2), attach_ipv6_guest(fabric, 20, 1)
    # Duplicate address detection ends within 3 s.
    time.sleep(3)
    require_condition(lambda: client.count_ping_replies(guest.ip, 2) == 2, "the guest answers pings")
    # The neighbor probes that follow the pings end within 7 s.
    time.sleep(7)
    fabric.stop_node("rack-1")
    require_condition(lambda: fabric.get_rack(guest.mac) is None, "the address times out", 20)
    time.sleep(15)
    fabric.start_node("rack-1")
    wait_until(lambda: fabric.get_rack(guest.mac) == 1)
    time.sleep(1)
    fabric.check_equal("rack of the address", fabric.get_rack(guest.mac), 1)
    fabric.check_equal("replies to 50 pings", client.count_ping_replies(guest.ip, 50), 50)


run_scenario(check_product)
