#!/usr/bin/env python3
"""A speaker's reconnection to one gateway does not take down links that the other gateway still has (X14, C29).

The two reflectors are cut off from each other, but not from the switches or speakers. The speakers' sessions to reflector-1 close and reopen.
Each speaker sends its type 3 route, and its per-ES route 2 s later. --control omits the partition.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.speaker import Speaker, describe_vtep, encode_discovery_route, encode_mac_route, start_keepalives
from harness.system import require_condition
from harness.thirdparty import apply_nftables, enable_vxlan

HOST_MAC = "02:00:00:00:05:05"
ESI = "00:11:22:33:44:55:66:77:88:99"


def advertise_segment(speaker):
    speaker.advertise_routes(encode_discovery_route(speaker.router_id, ESI), encode_mac_route(speaker.router_id, HOST_MAC, esi=ESI))


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, reflector_count=2, gateway={"segments": [100], "vteps": [describe_vtep(20), describe_vtep(21)],
                         "ethernet_segments": [{"esi": ESI, "rack": 910, "vteps": ["192.0.2.20", "192.0.2.21"]}]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    Guest(fabric, 1).attach_and_wait(1)
    sessions = {(number, reflector): Speaker(number, reflector) for number in (20, 21) for reflector in (1, 2)}
    for speaker in sessions.values():
        speaker.advertise_flooding()
        advertise_segment(speaker)
    start_keepalives(sessions.values(), 1)
    require_condition(lambda: len(fabric.get_next_hops("switch-1", 910)) == 2, "both links are next hops")
    time.sleep(2)
    if not is_control:
        apply_nftables("""table inet fault {
            chain input { type filter hook input priority 0; ip saddr 127.0.0.1 ip daddr 127.0.0.2 drop; ip saddr 127.0.0.2 ip daddr 127.0.0.1 drop; }
        }""")
    time.sleep(3)
    for number in (20, 21):
        sessions[number, 1].close_connection()
    time.sleep(3)
    require_condition(lambda: len(fabric.get_next_hops("switch-1", 910)) == 2, "both links are still next hops")
    reconnected = [Speaker(number, 1, sends_end_of_rib=False) for number in (20, 21)]
    for speaker in reconnected:
        speaker.advertise_flooding()
    empty_count = 0
    for _ in range(20):
        time.sleep(0.1)
        empty_count += not fabric.get_next_hops("switch-1", 910)
    for speaker in reconnected:
        advertise_segment(speaker)
    fabric.check_equal("samples of 20 in which switch-1 has no next hop for the Ethernet segment", empty_count, 0)


run_scenario(check_product)
