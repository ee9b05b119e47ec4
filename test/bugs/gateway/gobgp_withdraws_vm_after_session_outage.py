#!/usr/bin/env python3
"""A VM that migrates to a VTEP while the session of its gobgpd is down is located there afterwards (X11, B3).

gobgpd has no route of the VM then, so its own gets no MAC Mobility community. It ranks that below the number 0, and
deletes it when the fabric's old route arrives. --control leaves the session up.
"""
import time

from harness.fabric import run_scenario
from harness.gobgp import GoBGPSpeaker
from harness.guests import Guest
from harness.speaker import describe_vtep
from harness.system import require_condition
from harness.thirdparty import enable_vxlan

VTEP_RACK = 920


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [1, 2]}, gateway={"segments": [100], "vteps": [describe_vtep(20)]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    gobgp = GoBGPSpeaker(fabric, 20)
    Guest(fabric, 2).attach_and_wait(2)
    guest = Guest(fabric, 1).attach_and_wait(1)
    require_condition(lambda: guest.mac in gobgp.run_query("global rib -a evpn"), "gobgpd has the route of the VM")
    if not is_control:
        gobgp.run_query("neighbor 127.0.0.1 disable")
        require_condition(lambda: guest.mac not in gobgp.run_query("global rib -a evpn"), "gobgpd has no route of the VM")
    guest.detach_from_rack(migration=True)
    gobgp.advertise_mac(guest.mac, guest.ip)
    if not is_control:
        gobgp.run_query("neighbor 127.0.0.1 enable")
        require_condition(lambda: "Establ" in gobgp.run_query("neighbor"), "the session of gobgpd is established", 30)
    time.sleep(2)
    set_address_timeout(fabric, "10s")
    time.sleep(18)
    routes = [line for line in gobgp.run_query("global rib -a evpn").splitlines() if guest.mac in line and gobgp.router_id in line]
    fabric.check_equal("number of gobgpd's own routes of the VM", len(routes), 1)
    fabric.check_equal("rack of the VM at switch-1 after address_timeout", fabric.get_rack(guest.mac, "switch-1"), VTEP_RACK)


def set_address_timeout(fabric, timeout):
    for name in ("switch-1", "switch-2"):
        fabric.configs[name]["address_timeout"] = timeout
        fabric.apply_config(name)


run_scenario(check_product)
