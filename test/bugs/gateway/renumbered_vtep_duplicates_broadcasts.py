#!/usr/bin/env python3
"""A host behind FRR gets each broadcast once after the rack ID of its VTEP has been changed (B1, X15).

gateway.vteps[0].rack changes from 900 to 901, and the two gateways restart one at a time, as the setting requires.
--control restarts them without the change.
"""
import signal
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition
from harness.thirdparty import BridgedHost, FRRSwitch, Flow, build_underlay, send_gratuitous_arp

REFLECTORS = ("reflector-1", "reflector-2")


def wait_for_routes(fabric, name):
    require_condition(lambda: fabric.get_status(name)["detail"]["gateway"]["heard_vteps"] == 1, f"{name} has the routes of FRR", 20)


def check_product(fabric, is_control):
    vtep = {"address": "192.0.2.20", "rack": 900}
    fabric.build_configs({1: [1, 2]}, reflector_count=2, gateway={"segments": [100], "vteps": [vtep]})
    build_underlay(fabric)
    fabric.start_nodes()
    guest, host = Guest(fabric, 1).attach_and_wait(1), BridgedHost(FRRSwitch(fabric, 20), 3)
    for name in REFLECTORS:
        wait_for_routes(fabric, name)
    send_gratuitous_arp(host)
    require_condition(lambda: fabric.get_rack(host.mac, "switch-1") == 900, "the host is imported")
    vtep["rack"] = 900 if is_control else 901
    for name in REFLECTORS:
        fabric.stop_node(name, signal.SIGTERM)
        fabric.start_node(name)
        fabric.wait_until_settled(name)
        wait_for_routes(fabric, name)
    time.sleep(35)  # Longer than the 30 s after which a speaker's table counts as complete.
    flow = Flow(guest, host, address="192.168.0.255", interval=0.02)
    time.sleep(2)
    lost_count, duplicate_count, _ = flow.stop_sending()
    print("racks of the type 3 records:", [fabric.get_rack(f"be:ff:ff:00:03:{rack - 0x300:02x}") for rack in (900, 901)])
    if lost_count == len(flow.send_times):
        raise RuntimeError("no broadcast was delivered")
    fabric.check_equal(f"duplicates among {len(flow.send_times)} broadcasts", duplicate_count, 0)


run_scenario(check_product)
