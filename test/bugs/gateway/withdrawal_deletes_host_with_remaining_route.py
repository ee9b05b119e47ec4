#!/usr/bin/env python3
"""A host stays known while one of its two VTEPs advertises it (B4, X11). No fault is injected.

Hosts on an Ethernet segment that gateway.ethernet_segments does not list are advertised by VTEP 21, and then also by VTEP 20, which wins
the tie. VTEP 20 withdraws them 0.3 s later, and reflector-2 gets that 50 ms after reflector-1. Speakers send a KEEPALIVE every 30 s.
--control waits 2 s before the withdrawal.
"""
import time

from harness.fabric import run_scenario
from harness.speaker import encode_mac_route, start_keepalives
from harness.system import require_condition
from harness.two_gateways import connect_speakers

ESI = "00:11:22:33:44:55:66:77:88:99"
MACS = [f"02:00:00:00:05:{number:02x}" for number in range(100)]


def check_product(fabric, is_control):
    sessions = connect_speakers(fabric)
    start_keepalives(sessions.values(), 30)
    for number in (21, 20):
        time.sleep(2)
        for index, mac in enumerate(MACS):
            for reflector in (1, 2) if index % 2 else (2, 1):
                sessions[number, reflector].advertise_routes(encode_mac_route(f"192.0.2.{number}", mac, esi=ESI))
            time.sleep(0.001)
    time.sleep(2 if is_control else 0.3)
    require_condition(lambda: fabric.get_rack(MACS[-1], "switch-1") == 920, "the hosts are in rack 920")
    for reflector in (1, 2):
        sessions[20, reflector].withdraw_routes(*(encode_mac_route("192.0.2.20", mac, esi=ESI) for mac in MACS))
        time.sleep(0.05)
    for delay in (2, 8):
        time.sleep(delay)
        fabric.check_equal(f"hosts of {len(MACS)} that switch-1 lacks after another {delay} s", sum(fabric.get_rack(mac, "switch-1") != 921 for mac in MACS), 0)


run_scenario(check_product)
