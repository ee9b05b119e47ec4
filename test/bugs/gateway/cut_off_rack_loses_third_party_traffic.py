#!/usr/bin/env python3
"""A host behind FRR still reaches a VM whose switches are all cut off from the reflector (B5, C27, X9).

For 3 s, every packet between the reflector and both switches of rack 1 is dropped. Their links and tunnels have no fault. A host behind
FRR and a VM of rack 2 each send to the VM of rack 1. --control cuts off only one of the two switches.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition, run_command
from harness.thirdparty import BridgedHost, FRRSwitch, Flow, apply_nftables, build_underlay, send_gratuitous_arp


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]}, gateway={"segments": [100], "vteps": [{"address": "192.0.2.20", "rack": 900}]})
    build_underlay(fabric)
    fabric.start_nodes()
    frr = FRRSwitch(fabric, 20)
    guest, other_guest, host = Guest(fabric, 1).attach_and_wait(1), Guest(fabric, 2).attach_and_wait(2), BridgedHost(frr, 3)
    require_condition(lambda: fabric.get_status("reflector-1")["detail"]["gateway"]["heard_vteps"] == 1, "reflector-1 has the routes of FRR", 20)
    send_gratuitous_arp(host)
    require_condition(lambda: fabric.get_rack(host.mac, "switch-1") == 900, "switch-1 has the address of the host")
    time.sleep(3)
    flows = {"rack 2": Flow(other_guest, guest, port=7000), "FRR": Flow(host, guest, port=7001)}
    require_condition(lambda: all(len(flow.received_numbers) > 100 for flow in flows.values()), "both flows are delivered")
    switches = "127.0.1.1" if is_control else "{ 127.0.1.1, 127.0.1.2 }"
    apply_nftables(f"""table ip fault {{
        chain input {{ type filter hook input priority 0; ip saddr {switches} ip daddr 192.0.2.1 drop; ip saddr 192.0.2.1 ip daddr {switches} drop; }}
    }}""")
    time.sleep(3)
    run_command("nft delete table ip fault")
    time.sleep(2)
    for name, flow in flows.items():
        lost_count, duplicate_count, longest_loss = flow.stop_sending()
        fabric.check_true(f"no loss interval of the flow from {name} exceeds 1 s", longest_loss <= 1,
                          f"{lost_count} of {len(flow.send_times)} lost, {duplicate_count} duplicates, longest loss {longest_loss} s")


run_scenario(check_product)
