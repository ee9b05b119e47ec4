#!/usr/bin/env python3
"""A route that the gateway refuses does not remove the import of a listed speaker's route (X13, B4).

Speaker 19 is in allow, and is no speaker of any VTEP. It advertises the RD and key of VTEP 20's type 2 route,
with its own next hop, as a switch with the same configured RD and an anycast MAC does. --control uses another RD.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.speaker import Speaker, describe_vtep, encode_mac_route
from harness.system import require_condition
from harness.thirdparty import enable_vxlan, record_locations

HOST_MAC = "02:00:00:00:05:05"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, gateway={"segments": [100], "vteps": [describe_vtep(20)]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    Guest(fabric, 1).attach_and_wait(1)
    listed, unlisted = Speaker(20), Speaker(19)
    listed.advertise_flooding()
    listed.advertise_routes(encode_mac_route(listed.router_id, HOST_MAC))
    require_condition(lambda: fabric.get_rack(HOST_MAC, "switch-1") == 920, "the host is imported")
    time.sleep(1.5)
    unlisted.advertise_routes(encode_mac_route(unlisted.router_id if is_control else listed.router_id, HOST_MAC))
    locations = record_locations(fabric, HOST_MAC, "switch-1", 5)
    print(fabric.get_status("reflector-1")["detail"]["gateway"])
    fabric.check_true("the host stays in rack 920 at switch-1", [rack for _, rack in locations] == [920], f"(seconds, rack): {locations}")


run_scenario(check_product)
