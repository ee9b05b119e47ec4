#!/usr/bin/env python3
"""The deletion of a VM that a sticky MAC has kept out does not withdraw the third party's address (X11, C16, B4).

A managed VM with a third party's sticky MAC is attached, stays pending, and is detached. --control leaves it attached.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.speaker import Speaker, describe_vtep, encode_mac_route, encode_mobility
from harness.system import require_condition
from harness.thirdparty import enable_vxlan, record_locations


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3]}, gateway={"segments": [100], "vteps": [describe_vtep(20)]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    Guest(fabric, 2).attach_and_wait(2)
    Guest(fabric, 3).attach_and_wait(1)
    guest, speaker = Guest(fabric, 1), Speaker(20)
    speaker.advertise_flooding()
    speaker.advertise_routes(encode_mac_route(speaker.router_id, guest.mac), communities=encode_mobility(0, is_sticky=True))
    require_condition(lambda: fabric.get_rack(guest.mac, "switch-3") == 920, "the sticky address is imported")
    time.sleep(3)
    guest.attach_to(1, ip=guest.ip, managed=True)
    time.sleep(2)
    if not is_control:
        guest.detach_from_rack()
    locations = record_locations(fabric, guest.mac, "switch-3", 4)
    fabric.check_true("the address stays in rack 920 at switch-3", [rack for _, rack in locations] == [920], f"(seconds, rack): {locations}")


run_scenario(check_product)
