#!/usr/bin/env python3
"""B3, H15, H17: the IP of a silent macvlan is reachable after the migration of its guest.

The macvlan is in the subnet of the guest's eth0, with rp_filter=2 and arp_ignore=1. There is no fault. --control omits the migration.
"""
import time

from failover_with_rp_filter_is_lost import SHARED_IP, SHARED_MAC, start_service
from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5]})
    fabric.start_nodes()
    client, guest = Guest(fabric, 10).attach_and_wait(3), Guest(fabric, 20).attach_and_wait(1, macs=[SHARED_MAC])
    guest.set_sysctl("ipv4/conf/all/rp_filter", 2)
    guest.set_sysctl("ipv4/conf/all/arp_ignore", 1)
    start_service(guest)
    require_condition(lambda: fabric.get_rack(SHARED_MAC) == 1, f"{SHARED_MAC} is learned in rack 1")
    time.sleep(4)
    if not is_control:
        fabric.run_vm_command("migrate", 1, guest.mac, to_rack=2)
        fabric.require_vm_state(2, guest.mac, "durable")
    time.sleep(3)
    print("replies to the first 100 pings:", client.count_ping_replies(SHARED_IP, 100))
    time.sleep(2)
    fabric.check_equal("replies to 30 pings, 15 s after the migration", client.count_ping_replies(SHARED_IP, 30), 30)
    print("rack of the MAC:", fabric.get_rack(SHARED_MAC), "neighbor entry:", client.run_command(f"ip neighbor show {SHARED_IP}").strip())


run_scenario(check_product)
