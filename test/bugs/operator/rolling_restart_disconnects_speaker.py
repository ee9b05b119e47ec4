#!/usr/bin/env python3
"""`evpn restart` of two gateways leaves a speaker one session at all times (O13, X14; restart --help: "as healthy as before").

FRR is configured as in docs/third-party-switches.md, with a session to each gateway. One command restarts both reflectors, while a VM and
a host behind FRR exchange datagrams. --control restarts them with two commands, and waits in between until FRR has reconnected.

"""
import subprocess
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition
from harness.thirdparty import BridgedHost, FRRSwitch, Flow, build_underlay, send_gratuitous_arp

REFLECTORS = ["reflector-1", "reflector-2"]


def wait_for_speaker(fabric):
    for name in REFLECTORS:
        require_condition(lambda: fabric.get_status(name)["detail"]["gateway"]["heard_vteps"] == 1, f"{name} has the routes of FRR", 20)
    time.sleep(1)


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, reflector_count=2, gateway={"segments": [100], "vteps": [{"address": "192.0.2.20", "rack": 900}]})
    build_underlay(fabric)
    fabric.start_nodes()
    frr = FRRSwitch(fabric, 20)
    guest, host = Guest(fabric, 1).attach_and_wait(1), BridgedHost(frr, 3)
    wait_for_speaker(fabric)
    send_gratuitous_arp(host)
    require_condition(lambda: fabric.get_rack(host.mac, "switch-1") == 900, "the host is imported")
    guest.run_command(f"ping -c 1 -w 5 {host.ip}")
    flows = {"to the host": Flow(guest, host), "from the host": Flow(host, guest)}
    time.sleep(1)
    for names in [[name] for name in REFLECTORS] if is_control else [REFLECTORS]:
        result = subprocess.run([fabric.binary, "restart", *names, "--admin", fabric.directory], capture_output=True, text=True, check=True)
        print(result.stdout + result.stderr, end="")
        wait_for_speaker(fabric)
    for name, flow in flows.items():
        lost_count, _, longest_loss = flow.stop_sending()
        fabric.check_true(f"the flow {name} continues", longest_loss < 0.2, f"{lost_count} datagrams lost, longest loss {longest_loss} s")


run_scenario(check_product)
