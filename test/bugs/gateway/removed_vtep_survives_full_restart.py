#!/usr/bin/env python3
"""A removed VTEP's addresses are withdrawn also if the switches restart together with the reflector (X15).

The reflector and the switches stop, VTEP 20 is removed from gateway.vteps, and they start again. --control restarts only the reflector.
"""
import signal
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.speaker import Speaker, describe_vtep, encode_mac_route
from harness.system import require_condition, wait_until
from harness.thirdparty import enable_vxlan

HOST_MAC = "02:00:00:00:05:05"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, gateway={"segments": [100], "vteps": [describe_vtep(20), describe_vtep(21)]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    Guest(fabric, 1).attach_and_wait(1)
    speaker = Speaker(20)
    speaker.advertise_flooding()
    speaker.advertise_routes(encode_mac_route(speaker.router_id, HOST_MAC, "192.168.0.5"))
    require_condition(lambda: fabric.get_rack(HOST_MAC, "switch-1") == 920, "the host is imported")
    time.sleep(3)
    names = ["reflector-1"] + ([] if is_control else ["switch-1", "switch-2"])
    for name in names:
        fabric.stop_node(name, signal.SIGTERM)
    del fabric.configs["reflector-1"]["gateway"]["vteps"][0]
    for name in names:
        fabric.start_node(name)
    fabric.wait_until_settled(*fabric.configs)
    wait_until(lambda: fabric.get_rack(HOST_MAC, "switch-1") is None, 30)
    fabric.check_equal("rack of the removed VTEP's host at switch-1, up to 30 s after the restart", fabric.get_rack(HOST_MAC, "switch-1"), None)


run_scenario(check_product)
