#!/usr/bin/env python3
"""A host behind FRR still reaches a VM while every switch is cut off from the reflector (B5, C27, X9).

The steps are those of cut_off_rack_loses_third_party_traffic.py. --control leaves switch-3 connected, which reaches the others.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition
from harness.thirdparty import BridgedHost, FRRSwitch, Flow, apply_nftables, build_underlay, send_gratuitous_arp


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3]}, gateway={"segments": [100], "vteps": [{"address": "192.0.2.20", "rack": 900}]})
    build_underlay(fabric)
    fabric.start_nodes()
    guest, host = Guest(fabric, 1).attach_and_wait(1), BridgedHost(FRRSwitch(fabric, 20), 3)
    Guest(fabric, 2).attach_and_wait(2)
    require_condition(lambda: fabric.get_status("reflector-1")["detail"]["gateway"]["heard_vteps"] == 1, "reflector-1 has the routes of FRR", 20)
    send_gratuitous_arp(host)
    require_condition(lambda: fabric.get_rack(host.mac, "switch-1") == 900, "switch-1 has the address of the host")
    flow = Flow(host, guest, interval=0.02)
    require_condition(lambda: len(flow.received_numbers) > 50, "the flow is delivered", 20)
    switches = "127.0.1.1-127.0.1." + ("2" if is_control else "3")
    apply_nftables(f"""table ip fault {{
        chain input {{ type filter hook input priority 0; ip saddr {switches} ip daddr 192.0.2.1 drop; ip saddr 192.0.2.1 ip daddr {switches} drop; }}
    }}""")
    time.sleep(3)
    earlier_count = len(flow.received_numbers)
    time.sleep(3)
    received_count = len(flow.received_numbers) - earlier_count
    fabric.check_true("the VM receives from 3 s to 6 s after the partition", received_count > 0, f"{received_count} datagrams")


run_scenario(check_product)
