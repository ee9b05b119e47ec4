#!/usr/bin/env python3
"""One per-ES withdrawal also redirects the routed flows to a host of a third-party Ethernet segment (X10, B6, R1).

Two VTEPs advertise the host with its ESI and both labels, as in symmetric IRB. The first withdraws its per-ES route. Bridged flows
leave it at once, but the flows from another subnet follow the host routes, which have no ESI, and half of them stay on it.
--control advertises the host without the second label.
"""
import os
import time

from harness.fabric import format_mac, run_scenario
from harness.frames import pack_hex
from harness.guests import Guest, receive_all
from harness.speaker import Speaker, describe_vtep, encode_discovery_route, encode_mac_route, encode_route_target
from harness.system import require_condition
from harness.testbed import VNI
from harness.thirdparty import enable_vxlan, open_vtep_socket

OTHER_VNI, L3_VNI = 101, 5001
ESI = "00:11:22:33:44:55:66:77:88:99"
HOST_MAC, HOST_IP = format_mac(77), "192.168.0.77"
FLOW_COUNT = 40


def count_flows(guest, vtep_sockets):
    """Return how many of FLOW_COUNT flows from guest to the host each of vtep_sockets gets."""
    sender, token = guest.open_udp_socket(), os.urandom(16)
    for port in range(9000, 9000 + FLOW_COUNT):
        sender.sendto(token, (HOST_IP, port))
    return [sum(token in datagram for datagram in receive_all(vtep_socket, 0.3)) for vtep_socket in vtep_sockets]


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, gateway={
        "segments": [VNI, L3_VNI], "vteps": [describe_vtep(21), describe_vtep(22)],
        "ethernet_segments": [{"esi": ESI, "rack": 910, "vteps": ["192.0.2.21", "192.0.2.22"]}]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    fabric.call_api("reflector-1", "networks/create", {"name": "blue", "vni": L3_VNI})
    for vni, gateway in ((VNI, "192.168.0.254/24"), (OTHER_VNI, "192.168.1.254/24")):
        fabric.call_api("reflector-1", "networks/add-subnet", {"network": "blue", "vni": vni, "gateways": [gateway]})
    bridged_guest = Guest(fabric, 1).attach_and_wait(1, managed=True)
    routed_guest = Guest(fabric, 2, has_ipv4=False, vni=OTHER_VNI)
    routed_guest.ip = "192.168.1.2"
    routed_guest.run_command(f"ip address add {routed_guest.ip}/24 dev eth0")
    routed_guest.run_command("ip route add default via 192.168.1.254")
    routed_guest.attach_and_wait(1, managed=True)
    vtep_sockets, speakers = [open_vtep_socket(21), open_vtep_socket(22)], [Speaker(21), Speaker(22)]
    for number, speaker in enumerate(speakers, 21):
        speaker.advertise_flooding()
        speaker.advertise_routes(encode_discovery_route(speaker.router_id, ESI))
        speaker.advertise_routes(encode_mac_route(speaker.router_id, HOST_MAC, HOST_IP, ESI, (VNI,) if is_control else (VNI, L3_VNI)),
                                 communities=encode_route_target(L3_VNI) + b"\x06\x03" + pack_hex(f"02:bb:00:00:00:{number}"))
    guests = {"bridged": bridged_guest, "routed": routed_guest}
    for kind, guest in guests.items():
        require_condition(lambda: sum(counts := count_flows(guest, vtep_sockets)) == FLOW_COUNT and all(counts), f"both VTEPs get {kind} flows")
    speakers[0].withdraw_routes(encode_discovery_route(speakers[0].router_id, ESI))
    time.sleep(5)
    for kind, guest in guests.items():
        fabric.check_equal(f"{kind} flows at the first and the second VTEP, 5 s after the withdrawal", count_flows(guest, vtep_sockets), [0, FLOW_COUNT])


run_scenario(check_product)
