#!/usr/bin/env python3
"""H20: attached VMs outlast a restart.

A rack process is started once with a file that omits one of its racks, and then with the right one. The VMs of that rack are gone.

Cause: the rack process took the returning ID for a new rack, and archived the records. --control starts twice with the right file.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.retirement import start_with_rack_3
from harness.system import wait_until
from harness.tap_guests import Guest


def check_product(fabric, is_control):
    racks, guest, mac = start_with_rack_3(fabric)
    peer = Guest(2).attach_device(fabric, 2)
    require_condition(lambda: peer.can_reach(guest), "the guest is reachable")
    for entries in (racks if is_control else racks[:1], racks):
        fabric.stop_nodes("racks-1")
        fabric.inventory["rack_processes"][0]["racks"] = entries
        fabric.write_inventory()
        fabric.install_nodes("racks-1")
        fabric.start_nodes("racks-1")
        time.sleep(2)
    fabric.wait_until_settled()
    fabric.check_equal("VMs of racks-1", sorted(vm["mac"] for vm in fabric.call_api("racks-1", "vm/list") or []), sorted([guest.mac, mac]))
    fabric.check_true("the guest is reachable", wait_until(lambda: peer.can_reach(guest), 10))


run_scenario(check_product)
