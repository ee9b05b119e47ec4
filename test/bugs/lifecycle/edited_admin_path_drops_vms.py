#!/usr/bin/env python3
"""H12: a rack process keeps its VMs if it starts with another admin path, and a VM that was deleted meanwhile stays deleted.

--control keeps the path.
"""
import signal
import time

from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest
from harness.system import require_condition


def restart_as(fabric, previous_name, name):
    fabric.stop_node(previous_name, signal.SIGTERM)
    fabric.configs[name] = fabric.configs[previous_name]
    fabric.start_node(name)
    fabric.wait_until_settled(name)


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    client, guest = Guest(fabric, 10).attach_and_wait(2), InterfaceGuest(fabric, 20, "vm1").attach_and_wait(1, managed=True)
    require_condition(lambda: client.count_ping_replies(guest.ip, 2) == 2, "the guest answers pings")
    name = "rack-1" if is_control else "rack-renamed"
    restart_as(fabric, "rack-1", name)
    time.sleep(1)
    fabric.check_equal("VM count of the settled process", len(fabric.call_api(name, "vm/list") or []), 1)
    fabric.check_equal("ping replies", client.count_ping_replies(guest.ip, 3), 3)

    request = {"rack": 1, "vni": 100, "mac": guest.mac}
    fabric.call_api(name, "vm/attach", {**request, "interface": "vm1", "ip": guest.ip, "managed": True})
    fabric.call_api(name, "vm/detach", request)
    require_condition(lambda: fabric.get_rack(guest.mac) is None, "the address is withdrawn")
    restart_as(fabric, name, "rack-1")
    time.sleep(1)
    guest.count_ping_replies(client.ip, 3)
    fabric.check_equal("state and ping replies of the deleted VM", (fabric.get_vm_state(1, guest.mac), guest.count_ping_replies(client.ip, 3)), (None, 0))


run_scenario(check_product)
