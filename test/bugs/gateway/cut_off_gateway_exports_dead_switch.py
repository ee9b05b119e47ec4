#!/usr/bin/env python3
"""A border router reaches a VM through its surviving switch, also while one of two gateways is cut off from the fabric (B2, R12, C29).

FRR has only the L3 VNI, and peers with both gateways. A switch of the VM's rack dies, and FRR moves to the other. reflector-1 then
loses its paths to the switches and to reflector-2. It advertises the VM through the dead switch again, and FRR sends half of its flows there.
--control cuts off reflector-1 without the death of the switch.
"""
import re
import time

from harness.border_router import SOURCE_IPS, count_working_flows, start_fabric_with_border_router
from harness.fabric import run_scenario
from harness.system import require_condition


def list_next_hops(frr, ip):
    return re.findall(r"via (10\.0\.0\.\d+)", frr.run_command(f"ip route show {ip}"))


def check_product(fabric, is_control):
    frr, guest = start_fabric_with_border_router(fabric)
    forwarder = list_next_hops(frr, guest.ip)[0]
    if not is_control:
        fabric.stop_node("switch-" + forwarder.rsplit(".", 1)[1])
        require_condition(lambda: count_working_flows(frr, guest.ip) == len(SOURCE_IPS), "FRR reaches the VM through the surviving switch")
    print(f"first next hop: {forwarder}; before the cut: {list_next_hops(frr, guest.ip)}")
    fabric.set_drop_rules(["ip saddr 192.0.2.1 ip daddr { 192.0.2.2, 127.0.1.0/24 }", "ip daddr 192.0.2.1 ip saddr { 192.0.2.2, 127.0.1.0/24 }"])
    for delay in (3, 15):
        time.sleep(delay)
        fabric.check_equal(f"working flows after a further {delay} s", count_working_flows(frr, guest.ip), len(SOURCE_IPS))
        next_hops = list_next_hops(frr, guest.ip)
        is_each_alive = all("switch-" + next_hop.rsplit(".", 1)[1] in fabric.processes for next_hop in next_hops)
        fabric.check_true(f"each next hop of FRR for the VM is alive after a further {delay} s", is_each_alive, next_hops)


run_scenario(check_product)
