#!/usr/bin/env python3
"""B3, H15: the MAC of a silent macvlan with a reverse-path filter follows the migration of its guest.

The macvlan is in bridge mode, in a network namespace with rp_filter=2 and no default route. --control sets rp_filter=0.
"""
import time

from harness.fabric import run_scenario
from harness.guest_devices import MacvlanGuest
from harness.guests import Guest
from harness.system import require_condition, wait_until


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    client, guest = Guest(fabric, 10).attach_and_wait(3), Guest(fabric, 20)
    container = MacvlanGuest(fabric, 21, guest)
    for device in "all", "eth0":
        container.set_sysctl(f"ipv4/conf/{device}/rp_filter", 0 if is_control else 2)
    guest.attach_and_wait(1, macs=[container.mac])
    require_condition(lambda: client.count_ping_replies(container.ip, 2) == 2, "the macvlan answers pings")
    require_condition(lambda: fabric.get_rack(container.mac) == 1, f"{container.mac} is learned in rack 1")
    # The neighbor probes that follow the pings end within 7 s.
    time.sleep(7)
    fabric.run_vm_command("migrate", 1, guest.mac, to_rack=2)
    fabric.require_vm_state(2, guest.mac, "durable")
    wait_until(lambda: fabric.get_rack(container.mac) == 2, 3)
    time.sleep(0.5)
    fabric.check_equal("rack of the macvlan's MAC", fabric.get_rack(container.mac), 2)
    fabric.check_equal("replies to 30 pings of the macvlan", client.count_ping_replies(container.ip, 30), 30)


run_scenario(check_product)
