#!/usr/bin/env python3
"""A live route replaces an LLGR_STALE route of the same host in the switches' tables (X2, X11, B3).

A speaker with long-lived graceful restart fails. After its restart time the reflector marks its routes LLGR_STALE, and withdraws them
from the second speaker, which lacks that capability. The host then starts behind the second speaker, which knows no earlier route and so
advertises it without a MAC Mobility number. --control negotiates graceful restart alone.
"""
import struct
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.speaker import EVPN_FAMILY, Speaker, describe_vtep, encode_mac_route
from harness.system import require_condition
from harness.thirdparty import enable_vxlan, record_locations

HOST_MAC, RESTART_SECONDS, STALE_SECONDS = "02:00:00:00:09:01", 2, 3600
GRACEFUL_RESTART = b"\x40\x06" + struct.pack("!H", RESTART_SECONDS) + EVPN_FAMILY + b"\x80"
LONG_LIVED_RESTART = b"\x47\x07" + EVPN_FAMILY + b"\x80" + STALE_SECONDS.to_bytes(3, "big")


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, gateway={"segments": [100], "vteps": [describe_vtep(20), describe_vtep(21)]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    Guest(fabric, 1).attach_and_wait(1)
    # The survivor has the lower address, so it also wins the tie of RFC 7432 section 15.
    survivor, failed = Speaker(20), Speaker(21, capabilities=GRACEFUL_RESTART + (b"" if is_control else LONG_LIVED_RESTART))
    for speaker in (survivor, failed):
        speaker.advertise_flooding()
    old_route = encode_mac_route(failed.router_id, HOST_MAC)
    failed.advertise_routes(old_route)
    require_condition(lambda: fabric.get_rack(HOST_MAC, "switch-1") == 921 and survivor.get_route(old_route), "the host is imported and reflected")
    failed.close_connection()
    require_condition(lambda: not survivor.get_route(old_route), "the old route is withdrawn from the survivor")
    time.sleep(2)
    survivor.advertise_routes(encode_mac_route(survivor.router_id, HOST_MAC))
    locations = record_locations(fabric, HOST_MAC, "switch-1", 20)
    seconds, rack = locations[-1]
    fabric.check_true("switch-1 has the host in rack 920 within 2 s", rack == 920 and seconds < 2, f"(seconds, rack) during 20 s: {locations}")


run_scenario(check_product)
