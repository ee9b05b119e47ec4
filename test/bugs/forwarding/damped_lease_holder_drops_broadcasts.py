#!/usr/bin/env python3
"""A third party's broadcasts reach a rack while one of its two links flaps (X12: dropped for 0.3 to 0.7 s; C3: at most 1 s).

A host behind FRR sends a broadcast every 5 ms. The link of the switch that holds the flood lease drops every packet for 150 ms, five
times, 2 s apart. The other link has no fault. --control does the same to the link of the other switch.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition
from harness.thirdparty import BridgedHost, FRRSwitch, Flow, apply_nftables, build_underlay

FLAP_COUNT = 5


def get_delivered_count(fabric, number):
    return fabric.get_status(f"switch-{number}")["detail"]["counters"]["delivered"]


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, gateway={"segments": [100], "vteps": [{"address": "192.0.2.20", "rack": 900}]})
    build_underlay(fabric)
    fabric.start_nodes()
    frr = FRRSwitch(fabric, 20)
    guest, host = Guest(fabric, 1).attach_and_wait(1), BridgedHost(frr, 3)
    require_condition(lambda: fabric.get_status("reflector-1")["detail"]["gateway"]["heard_vteps"] == 1, "reflector-1 has the routes of FRR", 20)
    apply_nftables("""table inet fault {
        set links { type ipv4_addr . ipv4_addr; flags timeout; }
        chain input { type filter hook input priority 0; ip saddr . ip daddr @links drop; }
    }""")
    time.sleep(3)
    flow = Flow(host, guest, "192.168.0.255")
    require_condition(lambda: len(flow.received_numbers) > 100, "the broadcasts are delivered")
    holder = max((1, 2), key=lambda number: get_delivered_count(fabric, number))
    target = 3 - holder if is_control else holder
    for _ in range(FLAP_COUNT):
        apply_nftables(f"add element inet fault links {{ 127.0.1.{target} . 127.0.2.1 timeout 150ms, 127.0.2.1 . 127.0.1.{target} timeout 150ms }}")
        time.sleep(2)
    time.sleep(3)
    lost_count, duplicate_count, longest_loss = flow.stop_sending()
    failure_count = fabric.read_log(f"switch-{target}").count("link down")
    print(f"switch-{holder} held the lease; switch-{target} logged {failure_count} link failures")
    fabric.check_equal("duplicates", duplicate_count, 0)
    fabric.check_true("no loss interval exceeds 1 s", longest_loss <= 1, f"{lost_count} of {len(flow.send_times)} lost, longest loss {longest_loss} s")


run_scenario(check_product)
