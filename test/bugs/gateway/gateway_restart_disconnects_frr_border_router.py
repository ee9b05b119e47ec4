#!/usr/bin/env python3
"""An FRR border router that peers with two gateways reaches the VMs while one gateway restarts (X14, R12, C30).

reflector-1, whose routes FRR prefers, is stopped and started. FRR 8.4 keeps the equal routes of reflector-2, but its zebra deletes
the Router's MAC of every switch, and does not restore them when reflector-1 returns.
--control restarts reflector-2 instead.
"""
import signal
import time

from harness.border_router import SOURCE_IPS, count_working_flows, start_fabric_with_border_router
from harness.fabric import run_scenario
from harness.system import require_condition


def check_product(fabric, is_control):
    frr, guest = start_fabric_with_border_router(fabric)
    time.sleep(3)
    name = "reflector-2" if is_control else "reflector-1"
    fabric.stop_node(name, signal.SIGTERM)
    time.sleep(3)
    fabric.check_equal(f"working flows of FRR while {name} is stopped", count_working_flows(frr, guest.ip), len(SOURCE_IPS))
    fabric.start_node(name)
    fabric.wait_until_settled(*fabric.configs)
    require_condition(lambda: fabric.get_status(name)["detail"]["gateway"]["heard_vteps"] == 1, f"{name} has the routes of FRR again", 20)
    time.sleep(15)
    print("route:", frr.run_command(f"ip route show {guest.ip}").strip())
    print("Router's MACs:", frr.run_vtysh("show evpn rmac vni all").strip())
    fabric.check_equal("working flows of FRR 15 s after the return", count_working_flows(frr, guest.ip), len(SOURCE_IPS))


run_scenario(check_product)
