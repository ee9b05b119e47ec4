#!/usr/bin/env python3
"""A VM cannot take a third party's sticky MAC, also if its switches have yet to join the tenant segment (X11).

A managed VM with the sticky MAC is the first VM of the tenant segment in rack 1. --control attaches another VM there first.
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
    if is_control:
        Guest(fabric, 3).attach_and_wait(1)
    guest, speaker = Guest(fabric, 1), Speaker(20)
    speaker.advertise_flooding()
    speaker.advertise_routes(encode_mac_route(speaker.router_id, guest.mac), communities=encode_mobility(0, is_sticky=True))
    require_condition(lambda: fabric.get_rack(guest.mac, "switch-3") == 920, "the sticky address is imported")
    time.sleep(3)
    guest.attach_to(1, ip=guest.ip, managed=True)
    locations = record_locations(fabric, guest.mac, "switch-3", 6)
    state = next(vm["state"] for vm in fabric.call_api("rack-1", "vm/list") if vm["mac"] == guest.mac)
    fabric.check_true("the address stays in rack 920 at switch-3", [rack for _, rack in locations] == [920], f"(seconds, rack): {locations}")
    fabric.check_true("the VM is not durable", state != "durable", f"state {state}")


run_scenario(check_product)
