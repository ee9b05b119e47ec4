#!/usr/bin/env python3
"""A VTEP that returns without a per-ES route gets no traffic for that Ethernet segment (X10, B2).

Two VTEPs share an Ethernet segment. One of them reboots: its session ends, and 5 s later it advertises its type 3 route, but no
per-ES route, because its link to the Ethernet segment is still down. This is run with and without End-of-RIB, which is optional.
--control withdraws the per-ES route before the session ends.
"""
import time

from harness.fabric import run_scenario
from harness.frames import encode_frame, encode_ipv4, encode_udp
from harness.guests import Guest, receive_all
from harness.speaker import Speaker, describe_vtep, encode_discovery_route, encode_mac_route
from harness.system import require_condition
from harness.thirdparty import enable_vxlan, open_vtep_socket

ESI, SEGMENT_RACK, HOST_MAC = "00:11:22:33:44:55:66:77:88:99", 950, "02:00:00:00:09:01"
MEASUREMENT_SECONDS = 10


def advertise_segment(speaker):
    speaker.advertise_routes(encode_discovery_route(speaker.router_id, ESI))
    speaker.advertise_routes(encode_mac_route(speaker.router_id, HOST_MAC, esi=ESI))


def check_product(fabric, is_control):
    addresses = ["192.0.2.20", "192.0.2.21"]
    fabric.build_configs({1: [1, 2]}, gateway={
        "segments": [100], "vteps": [describe_vtep(20), describe_vtep(21)], "ethernet_segments": [{"esi": ESI, "rack": SEGMENT_RACK, "vteps": addresses}]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    guest = Guest(fabric, 1).attach_and_wait(1)
    sender, _, rebooted_socket = guest.open_packet_socket(), open_vtep_socket(20), open_vtep_socket(21)
    survivor, rebooted = Speaker(20), Speaker(21)
    for speaker in (survivor, rebooted):
        speaker.advertise_flooding()
    advertise_segment(survivor)
    for sends_end_of_rib in (True, False):
        advertise_segment(rebooted)
        require_condition(lambda: fabric.get_next_hops("switch-1", SEGMENT_RACK) == addresses, "both VTEPs are next hops")
        if is_control:
            rebooted.withdraw_routes(encode_discovery_route(rebooted.router_id, ESI))
            time.sleep(0.2)
        rebooted.close_connection()
        require_condition(lambda: fabric.get_next_hops("switch-1", SEGMENT_RACK) == addresses[:1], "only the survivor is a next hop")
        receive_all(rebooted_socket, 5)
        rebooted = Speaker(21, sends_end_of_rib=False)
        rebooted.advertise_flooding()
        if sends_end_of_rib:
            rebooted.withdraw_routes()
        start, sent_count, misdirected_count, last_misdirected = time.monotonic(), 0, 0, 0
        while (elapsed := time.monotonic() - start) < MEASUREMENT_SECONDS:
            sender.send(encode_frame(HOST_MAC, guest.mac, 0x800, encode_ipv4(guest.ip, "192.168.0.9", 17, encode_udp(10000 + sent_count % 64, 7, b"payload"))))
            sent_count += 1
            if count := sum(b"payload" in datagram for datagram in receive_all(rebooted_socket, 0.004)):
                misdirected_count, last_misdirected = misdirected_count + count, elapsed
        fabric.check_true(f"no frame goes to the VTEP without a per-ES route (End-of-RIB: {sends_end_of_rib})", misdirected_count == 0,
                          f"{misdirected_count} of {sent_count} frames, the last {last_misdirected:.2f} s after its type 3 route")


run_scenario(check_product)
