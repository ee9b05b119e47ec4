#!/usr/bin/env python3
"""A running VM has its address again after a third party withdraws a sticky route of its MAC (H10, H14, X11, C32).

A speaker advertises the MAC of a durable, managed VM as sticky, and withdraws the route 4 s later. The guest only
receives. --control advertises the route with MAC Mobility number 5 and without the sticky flag.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest, measure_first_delivery
from harness.speaker import Speaker, describe_vtep, encode_mac_route, encode_mobility
from harness.system import require_condition
from harness.thirdparty import enable_vxlan


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3]}, gateway={"segments": [100], "vteps": [describe_vtep(20)]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    guest, peer = Guest(fabric, 1).attach_and_wait(1, managed=True), Guest(fabric, 2).attach_and_wait(2)
    receiver, sender = guest.open_udp_socket(7000), peer.open_udp_socket()

    def measure_delivery(timeout):
        return measure_first_delivery(lambda token: sender.sendto(token, (guest.ip, 7000)), receiver, timeout)

    require_condition(lambda: measure_delivery(1) is not None, "the guest receives")
    speaker = Speaker(20)
    speaker.advertise_flooding()
    time.sleep(2)
    route = encode_mac_route(speaker.router_id, guest.mac)
    speaker.advertise_routes(route, communities=encode_mobility(5) if is_control else encode_mobility(0, is_sticky=True))
    time.sleep(4)
    speaker.withdraw_routes(route)
    time.sleep(5)
    delay = measure_delivery(60)
    state, rack = fabric.call_api("rack-1", "vm/list")[0]["state"], fabric.get_rack(guest.mac)
    fabric.check_true("the guest receives within 65 s of the withdrawal", delay is not None, f"first delivery after {delay} s")
    fabric.check_true("a durable VM has an address in its rack", state != "durable" or rack == 1, f"state {state}, rack {rack}")


run_scenario(check_product)
