#!/usr/bin/env python3
"""A gateway exports the IP of a guest that has resumed after 10 s (H17, X9).

A host behind FRR sends datagrams to the guest throughout. --control sends none while the guest is stopped.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition, wait_until
from harness.thirdparty import BridgedHost, FRRSwitch, Flow, build_underlay, send_gratuitous_arp


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]}, gateway={"segments": [100], "vteps": [{"address": "192.0.2.20", "rack": 900}]})
    build_underlay(fabric)
    fabric.start_nodes()
    frr = FRRSwitch(fabric, 20)
    guest, host = Guest(fabric, 1).attach_and_wait(1, managed=True), BridgedHost(frr, 3)
    require_condition(lambda: fabric.get_status("reflector-1")["detail"]["gateway"]["heard_vteps"] == 1, "reflector-1 has the routes of FRR", 20)
    send_gratuitous_arp(host)

    def is_ip_exported():
        return f"[{guest.ip}]" in frr.run_vtysh("show bgp l2vpn evpn route type macip")

    require_condition(is_ip_exported, "FRR has the MAC/IP route")
    flow = Flow(host, guest, interval=0.1)
    time.sleep(3)
    if is_control:
        flow.stop_sending()
    guest.run_command("tc qdisc replace dev eth0 root pfifo limit 0")
    time.sleep(10)
    guest.run_command("tc qdisc del dev eth0 root")
    if is_control:
        flow = Flow(host, guest, interval=0.1, port=7001)
    time.sleep(1)
    is_exported = wait_until(is_ip_exported, 2)
    lost_count, _, _ = flow.stop_sending()
    fabric.check_true("FRR has the MAC/IP route 3 s after the guest has resumed", is_exported, f"{lost_count} of {len(flow.send_times)} datagrams lost")


run_scenario(check_product)
