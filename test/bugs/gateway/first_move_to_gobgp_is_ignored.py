#!/usr/bin/env python3
"""A VM that migrates to a VTEP whose speaker is GoBGP is located there (X11, B3).

The VM has never moved, so its exported route has no MAC Mobility community. gobgpd 3.10 then advertises the move with sequence number 0,
which loses the tie to the fabric's lower next hop. --control first migrates the VM between two racks, which gives its route the community.
"""
import time

from harness.fabric import run_scenario
from harness.gobgp import GoBGPSpeaker
from harness.guests import Guest
from harness.speaker import describe_vtep
from harness.system import require_condition, wait_until
from harness.thirdparty import enable_vxlan

OTHER_MAC = "02:00:00:00:09:01"
VTEP_RACK = 920


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [1, 2]}, gateway={"segments": [100], "vteps": [describe_vtep(20)]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    gobgp = GoBGPSpeaker(fabric, 20)
    Guest(fabric, 2).attach_and_wait(2)
    guest = Guest(fabric, 1).attach_and_wait(1)
    gobgp.advertise_mac(OTHER_MAC)
    require_condition(lambda: fabric.get_rack(OTHER_MAC, "switch-1") == VTEP_RACK, "switch-1 has a route of gobgpd")
    if is_control:
        guest.migrate_to(2)
    time.sleep(1)
    require_condition(lambda: guest.mac in gobgp.run_query("global rib -a evpn"), "gobgpd has the route of the VM")
    guest.detach_from_rack(migration=True)
    gobgp.advertise_mac(guest.mac, guest.ip)
    wait_until(lambda: fabric.get_rack(guest.mac, "switch-1") == VTEP_RACK, 10)
    fabric.check_equal("rack of the VM at switch-1 within 10 s of the move", fabric.get_rack(guest.mac, "switch-1"), VTEP_RACK)


run_scenario(check_product)
