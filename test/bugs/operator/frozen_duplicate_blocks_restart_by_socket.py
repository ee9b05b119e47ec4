#!/usr/bin/env python3
"""O14: a rack process with the losing guest of a frozen duplicate restarts, also if --admin names only its own socket.

--control names the directory of every socket.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.tap_guests import Flow, InterfaceGuest


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]})
    deployment.start_fabric()
    original, clone = InterfaceGuest(1), InterfaceGuest(2)
    clone.mac = original.mac
    clone.run_command(f"ip link set eth0 address {clone.mac}")
    for rack, guest in (1, original), (2, clone):
        Flow(guest.attach_device(deployment, rack), guest, interval=0.1, is_broadcast=True)
    require_condition(lambda: clone.mac in deployment.run_evpn("duplicates -i inventory.yaml", is_quiet=True)[1], "the duplicate is reported")
    deployment.run_evpn(f"duplicates freeze {clone.mac} --rack 1 -i inventory.yaml", 0)
    # The reclaim backoff is at most 8 s.
    time.sleep(10)
    admin_path = "run" if is_control else "run/racks-2/admin.sock"
    exit_status = deployment.run_evpn(f"restart racks-2 --admin {admin_path} --settle-timeout 15s")[0]
    deployment.check_equal("exit status of restart", exit_status, 0)


run_scenario(check_product)
