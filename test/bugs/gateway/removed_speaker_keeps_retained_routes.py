#!/usr/bin/env python3
"""Removal from allow deletes a speaker's routes, also during its graceful restart (X4). --control keeps its session until the removal.
"""
import time

from harness.fabric import run_scenario
from harness.frames import pack_hex
from harness.speaker import Speaker, encode_mac_route
from harness.system import require_condition, wait_until

# A restart time of 120 s, with forwarding state for EVPN.
GRACEFUL_RESTART = pack_hex("4006" "0078" "00194680")


def check_product(fabric, is_control):
    fabric.build_configs()
    fabric.start_nodes()
    sender, receiver = Speaker(30, capabilities=GRACEFUL_RESTART), Speaker(31)
    route = encode_mac_route(sender.router_id, "02:00:00:00:09:01")
    sender.advertise_routes(route)
    require_condition(lambda: receiver.get_route(route), "the route is reflected")
    if not is_control:
        sender.close_connection()
    time.sleep(1)
    require_condition(lambda: receiver.get_route(route), "the route is retained")
    fabric.configs["reflector-1"]["allow"] = ["127.0.3.31/32"]
    fabric.apply_config("reflector-1")
    wait_until(lambda: not receiver.get_route(route))
    fabric.check_equal("routes of the removed speaker after 5 s", len(receiver.list_routes(2)), 0)


run_scenario(check_product)
