#!/usr/bin/env python3
"""A host behind FRR still reaches a cut-off rack after the reflectors have restarted with their disks (B5, B7, X9).

Both switches of rack 1 are cut off from both reflectors, which then restart together. --control restarts only reflector-1.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition
from harness.thirdparty import BridgedHost, FRRSwitch, Flow, apply_nftables, build_underlay, send_gratuitous_arp

SWITCHES, REFLECTORS = "{ 127.0.1.1, 127.0.1.2 }", "{ 192.0.2.1, 192.0.2.2 }"


def wait_for_gateway(fabric, name):
    require_condition(lambda: fabric.has_status(name, "serving") and fabric.get_status(name)["detail"]["gateway"]["heard_vteps"] == 1,
                      f"{name} serves and has the routes of FRR", 30)


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]}, reflector_count=2, gateway={"segments": [100], "vteps": [{"address": "192.0.2.20", "rack": 900}]})
    build_underlay(fabric)
    fabric.start_nodes()
    frr = FRRSwitch(fabric, 20)
    guest, other_guest, host = Guest(fabric, 1).attach_and_wait(1), Guest(fabric, 2).attach_and_wait(2), BridgedHost(frr, 3)
    wait_for_gateway(fabric, "reflector-1")
    send_gratuitous_arp(host)
    require_condition(lambda: fabric.get_rack(host.mac, "switch-1") == 900, "switch-1 has the address of the host")
    apply_nftables(f"""table ip fault {{
        chain input {{ type filter hook input priority 0; ip saddr {SWITCHES} ip daddr {REFLECTORS} drop; ip saddr {REFLECTORS} ip daddr {SWITCHES} drop; }}
    }}""")
    time.sleep(2)
    flow = Flow(host, guest, port=7002)
    require_condition(lambda: len(flow.received_numbers) > 100, "the host reaches the cut-off rack")
    flow.stop_sending()

    names = ["reflector-1"] if is_control else ["reflector-1", "reflector-2"]
    for name in names:
        fabric.stop_node(name)
    for name in names:
        fabric.start_node(name)
    for name in names:
        wait_for_gateway(fabric, name)
    time.sleep(3)
    flows = {"rack 2": Flow(other_guest, guest, port=7000), "FRR": Flow(host, guest, port=7001)}
    time.sleep(4)
    for name, flow in flows.items():
        lost_count, _, longest_loss = flow.stop_sending()
        fabric.check_true(f"no loss interval of the flow from {name} exceeds 1 s", longest_loss <= 1, f"{lost_count} of {len(flow.send_times)} lost")


run_scenario(check_product)
