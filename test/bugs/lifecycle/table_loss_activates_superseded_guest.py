#!/usr/bin/env python3
"""The idle guest of a superseded port does not take the address of a VM that runs in another rack.

Every reflector loses its table, and every switch restarts, while the process of that other rack is stopped.
--control keeps the tables.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.guests import InterfaceGuest
from harness.system import wait_until


def check_product(fabric, is_control):
    def get_state(rack):
        return fabric.call_api(f"racks-{rack}", "vm/list")[0]["state"]

    fabric.build_inventory({1: [1, 2], 2: [1, 2]})
    fabric.start_fabric()
    former, current = InterfaceGuest(fabric, 10, "former"), InterfaceGuest(fabric, 10, "current")
    former.stop_guest()
    for rack, guest in enumerate((former, current), 1):
        fabric.attach_vm(rack, 0, mac=guest.mac, ip=guest.ip, interface=guest.interface)
    require_condition(lambda: get_state(1) == "superseded", "the port in rack 1 is superseded")
    # The announcement rounds and probes of the attach end meanwhile.
    time.sleep(3)
    former.resume_guest()
    routers = fabric.list_nodes("reflectors", "switches")
    fabric.stop_nodes(*routers, "racks-2")
    if not is_control:
        fabric.delete_reflector_stores()
    fabric.start_nodes(*routers)
    # The timeout covers the reflectors' recovery and several vacancy queries.
    wait_until(lambda: get_state(1) != "superseded", 10)
    fabric.check_equal("state in rack 1 while racks-2 is stopped", get_state(1), "superseded")
    if fabric.failures:
        return
    fabric.start_nodes("racks-2")
    fabric.wait_until_settled()
    wait_until(lambda: get_state(2) == "durable", 20)
    fabric.check_equal("states in racks 1 and 2", (get_state(1), get_state(2)), ("superseded", "durable"))


run_scenario(check_product)
