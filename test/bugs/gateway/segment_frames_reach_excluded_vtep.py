#!/usr/bin/env python3
"""A VTEP gets no frames of a tenant segment that its gateway.vteps[].segments excludes (X13, X9).

Two VTEPs share an Ethernet segment. The second may use only tenant segment 200, and advertises nothing in 100.
A guest sends 64 flows to a host of tenant segment 100 on that Ethernet segment. --control omits the second VTEP's per-ES route.
"""
import subprocess
import time

from harness.fabric import run_scenario
from harness.frames import encode_frame, encode_ipv4, encode_udp
from harness.guests import Guest, receive_all
from harness.speaker import Speaker, describe_vtep, encode_discovery_route, encode_mac_route
from harness.system import require_condition
from harness.thirdparty import enable_vxlan, open_vtep_socket

ESI, SEGMENT_RACK, HOST_MAC = "00:11:22:33:44:55:66:77:88:99", 950, "02:00:00:00:09:01"
FLOW_COUNT = 64


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, gateway={
        "segments": [100, 200], "vteps": [describe_vtep(20), describe_vtep(21, segments=[200])],
        "ethernet_segments": [{"esi": ESI, "rack": SEGMENT_RACK, "vteps": ["192.0.2.20", "192.0.2.21"]}]})
    enable_vxlan(fabric)
    if subprocess.run([fabric.binary, "config", "validate", "reflector", fabric.write_config("reflector-1")]).returncode == 1:
        return  # A refusal of the configuration keeps the promise too.
    fabric.start_nodes()
    guest = Guest(fabric, 1).attach_and_wait(1)
    sender, permitted_socket, excluded_socket = guest.open_packet_socket(), open_vtep_socket(20), open_vtep_socket(21)
    permitted, excluded = Speaker(20), Speaker(21)
    permitted.advertise_flooding()
    permitted.advertise_routes(encode_discovery_route(permitted.router_id, ESI), encode_discovery_route(permitted.router_id, ESI, 0, 100))
    permitted.advertise_routes(encode_mac_route(permitted.router_id, HOST_MAC, esi=ESI))
    if not is_control:
        excluded.advertise_routes(encode_discovery_route(excluded.router_id, ESI), route_target=200)
    require_condition(lambda: fabric.get_rack(HOST_MAC, "switch-1") == SEGMENT_RACK, "the host is imported")
    time.sleep(2)
    for number in range(FLOW_COUNT):
        sender.send(encode_frame(HOST_MAC, guest.mac, 0x800, encode_ipv4(guest.ip, "192.168.0.9", 17, encode_udp(10000 + number, 7, b"payload"))))
    permitted_count, excluded_count = (sum(b"payload" in datagram for datagram in receive_all(receiver, 0.5)) for receiver in (permitted_socket, excluded_socket))
    fabric.check_equal("frames of tenant segment 100 at the (permitted, excluded) VTEP", (permitted_count, excluded_count), (FLOW_COUNT, 0))


run_scenario(check_product)
