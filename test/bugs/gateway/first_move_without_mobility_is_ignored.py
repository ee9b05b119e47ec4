#!/usr/bin/env python3
"""A VM's first move to a VTEP is followed, also if its speaker has not had the old route (X11, B3).

GoBGP then sends no MAC Mobility community, as the scripted speaker does here. --control sends the community with the number 0.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.speaker import Speaker, describe_vtep, encode_mac_route, encode_mobility
from harness.system import wait_until
from harness.thirdparty import enable_vxlan

VTEP_RACK = 920


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, gateway={"segments": [100], "vteps": [describe_vtep(20)]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    speaker = Speaker(20)
    speaker.advertise_flooding()
    Guest(fabric, 2).attach_and_wait(1)
    guest = Guest(fabric, 1).attach_and_wait(1)
    time.sleep(1)
    guest.detach_from_rack(migration=True)
    speaker.advertise_routes(encode_mac_route(speaker.router_id, guest.mac, guest.ip), communities=encode_mobility(0) if is_control else b"")
    wait_until(lambda: fabric.get_rack(guest.mac, "switch-1") == VTEP_RACK)
    fabric.check_equal("rack of the VM at switch-1 within 5 s of the move", fabric.get_rack(guest.mac, "switch-1"), VTEP_RACK)


run_scenario(check_product)
