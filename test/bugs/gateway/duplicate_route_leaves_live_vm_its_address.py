#!/usr/bin/env python3
"""A VM that has never moved keeps its address and its traffic when a VTEP advertises the same MAC without MAC Mobility (X11, B3).

With --control, the VTEP advertises nothing.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.speaker import Speaker, describe_vtep, encode_mac_route
from harness.thirdparty import Flow, enable_vxlan

MAX_LOSS_SECONDS = 0.5


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [1, 2]}, gateway={"segments": [100], "vteps": [describe_vtep(20)]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    speaker = Speaker(20)
    speaker.advertise_flooding()
    sender = Guest(fabric, 3).attach_and_wait(2)
    for number, is_managed in ((1, False), (2, True)):
        guest = Guest(fabric, number).attach_and_wait(1, managed=is_managed)
        flow = Flow(sender, guest)
        time.sleep(1)
        if not is_control:
            speaker.advertise_routes(encode_mac_route(speaker.router_id, guest.mac, guest.ip))
        time.sleep(3)
        lost_count, _, longest_loss = flow.stop_sending()
        fabric.check_equal(f"rack of {guest.mac}", fabric.get_rack(guest.mac, "switch-1"), 1)
        fabric.check_true(f"traffic to {guest.mac}", longest_loss <= MAX_LOSS_SECONDS, f"{lost_count} datagrams lost, for up to {longest_loss} s")


run_scenario(check_product)
