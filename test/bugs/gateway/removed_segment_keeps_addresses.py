#!/usr/bin/env python3
"""A third party's address ends with a rolling restart that removes its tenant segment from gateway.segments, and stays through one that adds it.

--control makes the speaker withdraw the route before the removal.
"""
import signal
import time

from harness.fabric import format_mac, run_scenario
from harness.speaker import Speaker, describe_vtep, encode_mac_route
from harness.system import wait_until
from harness.testbed import VNI

SPEAKER_NUMBER, HOST_MAC = 20, format_mac(1)


def check_product(fabric, is_control):
    vtep, speakers = describe_vtep(SPEAKER_NUMBER), {}
    fabric.build_configs({1: [1]}, reflector_count=2, gateway={"segments": [VNI + 1], "vteps": [vtep]})
    fabric.start_nodes()

    def connect_speaker(reflector, has_route=True):
        speaker = speakers[reflector] = Speaker(SPEAKER_NUMBER, reflector)
        if has_route:
            speaker.advertise_routes(encode_mac_route(speaker.router_id, HOST_MAC))

    def restart_gateway(reflector, segments, has_route=True):
        name = f"reflector-{reflector}"
        fabric.configs[name]["gateway"] = {"segments": segments, "vteps": [vtep]}
        fabric.stop_node(name, signal.SIGTERM)
        fabric.start_node(name)
        fabric.wait_until_settled(name)
        connect_speaker(reflector, has_route)
        time.sleep(4)

    for reflector in 1, 2:
        connect_speaker(reflector)
    restart_gateway(1, [VNI, VNI + 1])
    fabric.check_equal("withdrawals while only one gateway has the tenant segment", [change[2] for change in fabric.list_changes(HOST_MAC)], [False])
    restart_gateway(2, [VNI, VNI + 1])
    fabric.check_equal("the rack of the address while both have it", fabric.get_rack(HOST_MAC), vtep["rack"])
    for speaker in speakers.values() if is_control else []:
        speaker.withdraw_routes(encode_mac_route(speaker.router_id, HOST_MAC))
    for reflector in 1, 2:
        restart_gateway(reflector, [VNI + 1], not is_control)
    fabric.check_true("no reflector has the address after the removal", wait_until(lambda: not any(fabric.get_rack(HOST_MAC, f"reflector-{number}") for number in (1, 2)), 5))


run_scenario(check_product)
