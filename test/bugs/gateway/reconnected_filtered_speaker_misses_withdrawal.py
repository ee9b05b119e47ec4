#!/usr/bin/env python3
"""A filtered speaker that reconnects gets the withdrawal of a route that has left its filter in the last 30 s (X7).

The speaker has a route with 65000:100. While it is disconnected, the route's target changes to 65000:200, and the route is withdrawn.
--control withdraws the route without the change.
"""
import time

from harness.fabric import run_scenario
from harness.frames import pack_hex
from harness.speaker import Speaker, encode_mac_route
from harness.system import require_condition

MAC = "02:00:00:00:09:01"
# A restart time of 120 s, with forwarding state for EVPN.
GRACEFUL_RESTART = pack_hex("4006" "0078" "00194680")


class RecordingSpeaker(Speaker):
    def __init__(self, number):
        self.updates = []
        super().__init__(number, capabilities=GRACEFUL_RESTART)

    def apply_update(self, data):
        self.updates.append(data)
        super().apply_update(data)


def check_product(fabric, is_control):
    fabric.build_configs()
    fabric.configs["reflector-1"]["filters"] = [{"router_id": "192.0.2.21", "route_targets": ["65000:100"]}]
    fabric.start_nodes()
    filtered, sender, unfiltered = RecordingSpeaker(21), Speaker(30), Speaker(31)
    route = encode_mac_route(sender.router_id, MAC)
    sender.advertise_routes(route)
    require_condition(lambda: filtered.get_route(route) and unfiltered.get_route(route), "the route is reflected")
    filtered.close_connection()
    time.sleep(0.5)
    if not is_control:
        sender.advertise_routes(route, route_target=200)
    sender.withdraw_routes(route)
    require_condition(lambda: not unfiltered.get_route(route), "the route is withdrawn")
    update_count = sum(pack_hex(MAC) in update for update in RecordingSpeaker(21).updates)
    fabric.check_equal("withdrawals of the route before End-of-RIB", update_count, 1)


run_scenario(check_product)
