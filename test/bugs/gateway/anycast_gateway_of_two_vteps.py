#!/usr/bin/env python3
"""Two third-party routers advertise one gateway MAC and IP with the Default Gateway community.

Its location is stable, frames from both routers are delivered, and traffic survives the loss of the one in use.
With --control, that router withdraws its route instead of closing its session.
"""
import time

from harness.fabric import run_scenario
from harness.frames import encode_frame, pack_hex
from harness.guest_helpers import resolve_ips, take_control_flag
from harness.guests import Guest, measure_first_delivery
from harness.speaker import Speaker, describe_vtep, encode_mac_route
from harness.system import require_condition
from harness.thirdparty import enable_vxlan, encode_vxlan, open_vtep_socket, record_locations

IS_CONTROL = take_control_flag()
GATEWAY_MAC, GATEWAY_IP, DEFAULT_GATEWAY_COMMUNITY = "02:00:00:00:fe:01", "192.168.0.254", pack_hex("030d000000000000")


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, gateway={"segments": [100], "vteps": [describe_vtep(1), describe_vtep(2)]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    guest = Guest(fabric, 1).attach_and_wait(1)
    routers = {901: (Speaker(1), open_vtep_socket(1)), 902: (Speaker(2), open_vtep_socket(2))}
    for speaker, _ in routers.values():
        speaker.advertise_flooding()
        speaker.advertise_routes(encode_mac_route(speaker.router_id, GATEWAY_MAC, GATEWAY_IP), communities=DEFAULT_GATEWAY_COMMUNITY)
    require_condition(lambda: fabric.get_rack(GATEWAY_MAC, "switch-1"), "the gateway is imported")
    time.sleep(2)
    port = guest.open_packet_socket()
    for rack, (_, vtep) in routers.items():
        delay = measure_first_delivery(lambda token: vtep.sendto(encode_vxlan(encode_frame(guest.mac, GATEWAY_MAC, 0x88B5, token)), ("10.0.0.1", 4789)), port, 1)
        fabric.check_true(f"a frame from the router of rack {rack}", delay is not None, f"delivered after {delay} s")
    locations = record_locations(fabric, GATEWAY_MAC, "switch-1", 4)
    fabric.check_true("the location is stable", len(locations) == 1, str(locations))
    speaker, _ = routers.pop(locations[-1][1])
    if IS_CONTROL:
        speaker.withdraw_routes(encode_mac_route(speaker.router_id, GATEWAY_MAC, GATEWAY_IP))
    else:
        speaker.close_connection()
    (_, vtep), = routers.values()
    delay = measure_first_delivery(lambda token: port.send(encode_frame(GATEWAY_MAC, guest.mac, 0x88B5, token)), vtep, 10)
    fabric.check_true("failover to the other router", delay is not None and delay <= 0.5, f"expected at most 0.5 s, got {delay} s")
    fabric.check_equal("ARP replies afterwards", resolve_ips(guest, [GATEWAY_IP])[GATEWAY_IP], [GATEWAY_MAC])


run_scenario(check_product)
