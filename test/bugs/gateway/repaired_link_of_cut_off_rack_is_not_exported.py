#!/usr/bin/env python3
"""A gateway exports each link of a cut-off rack that answers its path requests (B5, X9; docs/third-party-switches.md: Cut-off racks).

The link of switch-2 is down when both switches of rack 1 lose the reflector. It is repaired, and then that of switch-1 fails.
--control repairs the link before the cut-off.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition, run_command
from harness.thirdparty import BridgedHost, FRRSwitch, Flow, apply_nftables, build_underlay, send_gratuitous_arp


def drop_packets(table_name, left, right):
    apply_nftables(f"""table ip {table_name} {{
        chain input {{ type filter hook input priority 0; ip saddr {left} ip daddr {right} drop; ip saddr {right} ip daddr {left} drop; }}
    }}""")
    time.sleep(2)


def repair_second_link():
    run_command("nft delete table ip second_link")
    time.sleep(4)


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]}, gateway={"segments": [100], "vteps": [{"address": "192.0.2.20", "rack": 900}]})
    build_underlay(fabric)
    fabric.start_nodes()
    frr = FRRSwitch(fabric, 20)
    guest, other_guest, host = Guest(fabric, 1).attach_and_wait(1), Guest(fabric, 2).attach_and_wait(2), BridgedHost(frr, 3)
    require_condition(lambda: fabric.get_status("reflector-1")["detail"]["gateway"]["heard_vteps"] == 1, "reflector-1 has the routes of FRR", 20)
    send_gratuitous_arp(host)
    require_condition(lambda: fabric.get_rack(host.mac, "switch-2") == 900, "switch-2 has the address of the host")
    drop_packets("second_link", "127.0.1.2", "127.0.2.1")
    if is_control:
        repair_second_link()
    drop_packets("sessions", "{ 127.0.1.1, 127.0.1.2 }", "192.0.2.1")
    if not is_control:
        repair_second_link()
    drop_packets("first_link", "127.0.1.1", "127.0.2.1")
    flows = {"rack 2": Flow(other_guest, guest, port=7000), "FRR": Flow(host, guest, port=7001)}
    time.sleep(4)
    for name, flow in flows.items():
        lost_count, _, longest_loss = flow.stop_sending()
        fabric.check_true(f"no loss interval of the flow from {name} exceeds 1 s", longest_loss <= 1, f"{lost_count} of {len(flow.send_times)} lost")


run_scenario(check_product)
