#!/usr/bin/env python3
"""Routes that graceful restart retains at one gateway do not undo withdrawals that another has received (X14, X10, B2, B3).

Speaker 20 loses its session to reflector-1, and withdraws a host and a per-ES route at reflector-2. It reconnects to
reflector-1 with its forwarding state, and defers End-of-RIB, as RFC 4724 permits. --control sends End-of-RIB at once.
"""
import time

from harness.fabric import run_scenario
from harness.frames import pack_hex
from harness.guests import Guest
from harness.speaker import Speaker, describe_vtep, encode_discovery_route, encode_mac_route
from harness.system import require_condition
from harness.thirdparty import enable_vxlan, record_locations

HOST_MAC, ESI = "02:00:00:00:05:05", "00:11:22:33:44:55:66:77:88:99"
# Restart time 120 s, L2VPN EVPN with the forwarding state flag.
GRACEFUL_RESTART = pack_hex("4006" "0078" "00194680")


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, reflector_count=2, gateway={
        "segments": [100], "vteps": [describe_vtep(20), describe_vtep(21)],
        "ethernet_segments": [{"esi": ESI, "rack": 910, "vteps": ["192.0.2.20", "192.0.2.21"]}]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    Guest(fabric, 1).attach_and_wait(1)
    sessions = {(number, reflector): Speaker(number, reflector, GRACEFUL_RESTART) for number in (20, 21) for reflector in (1, 2)}
    host_route = encode_mac_route("192.0.2.20", HOST_MAC)
    for (number, _), speaker in sessions.items():
        speaker.advertise_flooding()
        speaker.advertise_routes(encode_discovery_route(speaker.router_id, ESI), *([host_route] if number == 20 else []))
    require_condition(lambda: fabric.get_rack(HOST_MAC, "switch-1") == 920 and len(fabric.get_next_hops("switch-1", 910)) == 2, "the routes are imported")
    time.sleep(2)
    sessions[20, 1].close_connection()
    time.sleep(1)
    sessions[20, 2].withdraw_routes(host_route, encode_discovery_route("192.0.2.20", ESI))
    time.sleep(3)
    require_condition(lambda: fabric.get_rack(HOST_MAC, "switch-1") is None and fabric.get_next_hops("switch-1", 910) == ["192.0.2.21"], "the routes are withdrawn")
    Speaker(20, 1, GRACEFUL_RESTART, sends_end_of_rib=is_control).advertise_flooding()
    locations = record_locations(fabric, HOST_MAC, "switch-1", 8)
    fabric.check_true("the host stays withdrawn at switch-1", [rack for _, rack in locations] == [None], f"(seconds, rack): {locations}")
    time.sleep(20)
    stale_count = 0
    for _ in range(100):
        stale_count += "192.0.2.20" in fabric.get_next_hops("switch-1", 910)
        time.sleep(0.1)
    fabric.check_equal("samples of 100, 28 to 38 s after the reconnection, in which the withdrawn link is a next hop", stale_count, 0)


run_scenario(check_product)
