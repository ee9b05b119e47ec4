#!/usr/bin/env python3
"""A reset of one of a speaker's two sessions withdraws none of its addresses (X14).

FRR has "bgp graceful-restart" and a session to each of two gateways. The TCP connection to reflector-1 is reset once.
--control omits the reset.
"""
import re
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition, run_command
from harness.thirdparty import BridgedHost, FRRSwitch, Flow, apply_nftables, build_underlay, record_locations, send_gratuitous_arp


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, reflector_count=2, gateway={"segments": [100], "vteps": [{"address": "192.0.2.20", "rack": 900}]})
    build_underlay(fabric)
    fabric.start_nodes()
    frr = FRRSwitch(fabric, 20, router_settings="bgp graceful-restart")
    guest, host = Guest(fabric, 1).attach_and_wait(1), BridgedHost(frr, 3)
    for name in ("reflector-1", "reflector-2"):
        require_condition(lambda: fabric.get_status(name)["detail"]["gateway"]["heard_vteps"] == 1, f"{name} has the routes of FRR", 20)
    send_gratuitous_arp(host)
    require_condition(lambda: fabric.get_rack(host.mac, "switch-1") == 900, "the host is imported")
    time.sleep(3)
    flow = Flow(guest, host)
    require_condition(lambda: flow.received_numbers, "the flow is delivered")
    if not is_control:
        port = re.search(r"192\.0\.2\.20:(\d+)", run_command("ss -Htn state established src 192.0.2.1 dst 192.0.2.20")).group(1)
        apply_nftables(f"""table inet fault {{
            chain input {{ type filter hook input priority 0; ip daddr 192.0.2.1 tcp sport {port} tcp flags & rst == 0 reject with tcp reset; }}
        }}""")
        with frr.enter_namespace():
            apply_nftables(f"""table inet fault {{
                chain input {{ type filter hook input priority 0; ip saddr 192.0.2.1 tcp dport {port} tcp flags & rst == 0 reject with tcp reset; }}
            }}""")
    locations = record_locations(fabric, host.mac, "switch-1", 8)
    lost_count, _, longest_loss = flow.stop_sending()
    for name in ("reflector-1", "reflector-2"):
        print(name, *(line for line in fabric.read_log(name).splitlines() if "standard speaker" in line), sep="\n  ")
    if "standard speaker closed" in fabric.read_log("reflector-2"):
        raise RuntimeError("the session of reflector-2 closed too")
    fabric.check_true("the host stays in rack 900 at switch-1", len(locations) == 1, f"(seconds, rack): {locations}")
    fabric.check_true("the flow to the host continues", longest_loss < 0.2, f"{lost_count} datagrams lost, longest loss {longest_loss} s")


run_scenario(check_product)
