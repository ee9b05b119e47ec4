#!/usr/bin/env python3
"""A filtered speaker gets no MAC or IP address of another tenant's routes, not even in a withdrawal (X4).

A speaker with a filter for 65000:100 records the UPDATEs that it gets. Another one changes the route target of a route from
65000:200 to 65000:201, and a second filtered speaker connects later. --control changes the MAC Mobility number instead.
"""
import time

from harness.fabric import run_scenario
from harness.frames import pack_hex
from harness.speaker import Speaker, encode_mac_route, encode_mobility
from harness.system import require_condition

OTHER_TENANT_MAC = "02:00:00:00:09:01"


class RecordingSpeaker(Speaker):
    def __init__(self, number):
        self.updates = []
        super().__init__(number)

    def apply_update(self, data):
        self.updates.append(data)
        super().apply_update(data)


def check_product(fabric, is_control):
    fabric.build_configs()
    fabric.configs["reflector-1"]["filters"] = [{"router_id": f"192.0.2.{number}", "route_targets": ["65000:100"]} for number in (21, 22)]
    fabric.start_nodes()
    early, sender, unfiltered = RecordingSpeaker(21), Speaker(30), Speaker(31)
    route = encode_mac_route(sender.router_id, OTHER_TENANT_MAC, "10.200.0.1", labels=(200,))
    sender.advertise_routes(route, route_target=200)
    require_condition(lambda: unfiltered.get_route(route), "the route is reflected")
    if is_control:
        sender.advertise_routes(route, route_target=200, communities=encode_mobility(1))
    else:
        sender.advertise_routes(route, route_target=201)
    time.sleep(1)
    for receiver in (early, RecordingSpeaker(22)):
        update_count = sum(pack_hex(OTHER_TENANT_MAC) in update for update in receiver.updates)
        fabric.check_equal(f"UPDATEs to {receiver.router_id} with the other tenant's address", update_count, 0)


run_scenario(check_product)
