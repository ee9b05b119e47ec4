#!/usr/bin/env python3
"""A per-ES route that one gateway retains for a lost speaker does not undo the withdrawal at the other (X10, X14, B2).

VTEP 20 has the speakers 20 and 22, with graceful restart. reflector-1 loses speaker 22. The link of VTEP 20 then fails, and both speakers
withdraw its per-ES route on every remaining session. Speakers send a KEEPALIVE every 30 s. --control keeps the session.
"""
import time

from harness.fabric import run_scenario
from harness.frames import pack_hex
from harness.guests import Guest
from harness.speaker import Speaker, describe_vtep, encode_discovery_route, encode_mac_route, start_keepalives
from harness.system import require_condition
from harness.thirdparty import enable_vxlan

HOST_MAC = "02:00:00:00:05:05"
ESI = "00:11:22:33:44:55:66:77:88:99"
GRACEFUL_RESTART = pack_hex("4006" "0078" "00194680")


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, reflector_count=2, gateway={"segments": [100], "vteps": [describe_vtep(20, speakers=["192.0.2.20", "192.0.2.22"]), describe_vtep(21)],
                         "ethernet_segments": [{"esi": ESI, "rack": 910, "vteps": ["192.0.2.20", "192.0.2.21"]}]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    Guest(fabric, 1).attach_and_wait(1)
    sessions = {(number, reflector): Speaker(number, reflector, GRACEFUL_RESTART) for number in (20, 21, 22) for reflector in (1, 2)}
    start_keepalives(sessions.values(), 30)
    for (number, _), speaker in sessions.items():
        vtep = "192.0.2.21" if number == 21 else "192.0.2.20"
        speaker.advertise_flooding(vtep)
        speaker.advertise_routes(encode_discovery_route(vtep, ESI), encode_mac_route(vtep, HOST_MAC, esi=ESI), next_hop=vtep)
    require_condition(lambda: len(fabric.get_next_hops("switch-1", 910)) == 2, "both links are next hops")
    time.sleep(2)
    if not is_control:
        sessions[22, 1].close_connection()
    time.sleep(2)
    for key in [(20, 2), (22, 2), (20, 1)] + [(22, 1)] * is_control:
        sessions[key].withdraw_routes(encode_discovery_route("192.0.2.20", ESI))
        time.sleep(0.02)
    time.sleep(0.5)
    stale_count = 0
    for _ in range(100):
        stale_count += "192.0.2.20" in fabric.get_next_hops("switch-1", 910)
        time.sleep(0.1)
    fabric.check_equal("samples of 100, 0.5 to 10.5 s after the withdrawal, in which the failed link is a next hop", stale_count, 0)


run_scenario(check_product)
