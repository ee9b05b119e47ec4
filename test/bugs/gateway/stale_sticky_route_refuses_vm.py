#!/usr/bin/env python3
"""A sticky route with LLGR_STALE loses to a live VM (X2; docs/third-party-switches.md: "A route with LLGR_STALE loses to any live one").

The speaker fails, and its sticky route becomes LLGR_STALE for an hour. A VM with that MAC then starts in rack 1.
--control advertises the route without the sticky flag.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.speaker import EVPN_FAMILY, Speaker, describe_vtep, encode_mac_route, encode_mobility
from harness.system import require_condition, wait_until
from harness.thirdparty import enable_vxlan

GRACEFUL_RESTART = b"\x40\x06\x00\x02" + EVPN_FAMILY + b"\x80"
LONG_LIVED_RESTART = b"\x47\x07" + EVPN_FAMILY + b"\x80" + (3600).to_bytes(3, "big")


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, reflector_count=1, gateway={"segments": [100], "vteps": [describe_vtep(21)]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    Guest(fabric, 1).attach_and_wait(1)
    guest, speaker = Guest(fabric, 2), Speaker(21, capabilities=GRACEFUL_RESTART + LONG_LIVED_RESTART)
    speaker.advertise_flooding()
    speaker.advertise_routes(encode_mac_route(speaker.router_id, guest.mac), communities=encode_mobility(0, not is_control))
    require_condition(lambda: fabric.get_rack(guest.mac, "switch-1") == 921, "the host is imported")
    speaker.close_connection()
    time.sleep(5)
    try:
        guest.attach_to(1, ip=guest.ip)
    except RuntimeError as error:
        print(error)
    wait_until(lambda: fabric.get_rack(guest.mac, "switch-1") == 1, 8)
    fabric.check_equal("rack of the VM at switch-1, up to 8 s after its start", fabric.get_rack(guest.mac, "switch-1"), 1)


run_scenario(check_product)
