#!/usr/bin/env python3
"""The loss of one of two gateways does not stall the other, however many external routes they have (B3, C30).

A border router advertises 400,000 prefixes to both. reflector-1 is killed. reflector-2 withdraws all records of reflector-1 in one
step of its event loop, so every switch is without a reflector meanwhile, and a move takes over 1 s.
--control advertises 1,000 prefixes.
"""
import time

from harness.fabric import run_scenario
from harness.frames import pack_hex
from harness.speaker import Speaker, describe_vtep, encode_route
from harness.system import require_condition, start_thread, wait_until
from harness.thirdparty import enable_vxlan

L3_VNI = 5001
ROUTES_PER_UPDATE = 100


def encode_prefix_route(router_id, number):
    """Return the type 5 route of the /24 with the index number, from 20.0.0.0 on."""
    return encode_route(5, router_id, bytes(14) + b"\x18" + ((20 << 24) + (number << 8)).to_bytes(4, "big") + bytes(4) + L3_VNI.to_bytes(3, "big"))


def check_product(fabric, is_control):
    prefix_count = 1000 if is_control else 400_000
    fabric.api_timeout = 30
    fabric.build_configs({1: [1], 2: [1], 3: [2]}, reflector_count=2, gateway={"segments": [L3_VNI], "vteps": [describe_vtep(21)]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    fabric.call_api("reflector-1", "networks/create", {"name": "blue", "vni": L3_VNI})
    fabric.attach_durable_vm(3, 3, managed=True)
    mac = fabric.attach_durable_vm(1, 1, managed=True)
    speakers = [Speaker(21, reflector) for reflector in (1, 2)]
    for start in range(0, prefix_count, ROUTES_PER_UPDATE):
        routes = [encode_prefix_route(speakers[0].router_id, number) for number in range(start, start + ROUTES_PER_UPDATE)]
        for speaker in speakers:
            speaker.advertise_routes(*routes, route_target=L3_VNI, communities=b"\x06\x03" + pack_hex("02:bb:00:00:00:21"))
        time.sleep(0.002)
    for name in ("reflector-1", "reflector-2", "switch-1", "switch-2"):
        require_condition(lambda: fabric.get_status(name)["detail"]["routing"]["external_routes"] == 2 * prefix_count, f"{name} has the routes of both gateways", 40)
    fabric.wait_until_settled(*fabric.configs)
    time.sleep(3)
    fabric.stop_node("reflector-1")
    response_times = []

    def measure_status_calls():
        for _ in range(50):
            started_at = time.monotonic()
            fabric.get_status("reflector-2")
            response_times.append(time.monotonic() - started_at)
            time.sleep(0.01)

    start_thread(measure_status_calls)
    time.sleep(0.1)
    moved_at = time.monotonic()
    fabric.attach_vm(**{**fabric.detach_vm(1, mac, migration=True), "rack": 2})
    wait_until(lambda: fabric.get_rack(mac, "switch-2") == 2, 20)
    move_time = time.monotonic() - moved_at
    require_condition(lambda: len(response_times) == 50, "reflector-2 answers 50 calls", 30)
    fabric.check_true("reflector-2 answers within 0.5 s", max(response_times) < 0.5, f"{max(response_times):.2f} s")
    fabric.check_true("switch-2 has a move within 1 s", move_time < 1, f"{move_time:.2f} s")


run_scenario(check_product)
