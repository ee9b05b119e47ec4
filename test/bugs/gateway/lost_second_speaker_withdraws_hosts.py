#!/usr/bin/env python3
"""One reflector's loss of one of a VTEP's two speakers changes nothing (X14).

A VTEP has two speakers, each with a session to both gateways. Only the second advertises the host.
Its session to reflector-1 closes. --control keeps that session.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.speaker import Speaker, describe_vtep, encode_mac_route
from harness.system import require_condition
from harness.thirdparty import enable_vxlan, record_locations

HOST_MAC = "02:00:00:00:05:05"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, reflector_count=2, gateway={"segments": [100], "vteps": [describe_vtep(20, speakers=["192.0.2.20", "192.0.2.21"])]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    Guest(fabric, 1).attach_and_wait(1)
    sessions = {(number, reflector): Speaker(number, reflector) for number in (20, 21) for reflector in (1, 2)}
    for reflector in (1, 2):
        sessions[20, reflector].advertise_flooding()
        sessions[21, reflector].advertise_routes(encode_mac_route("192.0.2.21", HOST_MAC), next_hop="192.0.2.20")
    require_condition(lambda: fabric.get_rack(HOST_MAC, "switch-1") == 920, "the host is imported")
    time.sleep(2)
    if not is_control:
        sessions[21, 1].close_connection()
    locations = record_locations(fabric, HOST_MAC, "switch-1", 10)
    if sessions[21, 2].is_closed:
        raise RuntimeError("the session to reflector-2 closed too")
    fabric.check_true("the host stays in rack 920 at switch-1", [rack for _, rack in locations] == [920], f"(seconds, rack): {locations}")


run_scenario(check_product)
