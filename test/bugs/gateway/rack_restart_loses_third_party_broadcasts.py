#!/usr/bin/env python3
"""H23: 'evpn restart' of a rack process loses no frame.

The broadcasts of a host behind FRR, such as its ARP requests and VRRP advertisements, must all arrive.

The flood lease lapses in a restart of over 250 ms, and its holder then discards copies for 200 ms.
--control restarts nothing.
"""
import subprocess
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition
from harness.thirdparty import BridgedHost, Flow, FRRSwitch, build_underlay, send_gratuitous_arp


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, gateway={"segments": [100], "vteps": [{"address": "192.0.2.20", "rack": 900}]})
    build_underlay(fabric)
    fabric.start_nodes()
    frr = FRRSwitch(fabric, 20)
    guest, host = Guest(fabric, 1).attach_and_wait(1, managed=True), BridgedHost(frr, 3)
    require_condition(lambda: fabric.get_status("reflector-1")["detail"]["gateway"]["heard_vteps"] == 1, "reflector-1 has the routes of FRR", 20)
    send_gratuitous_arp(host)
    require_condition(lambda: fabric.get_rack(host.mac, "switch-1") == 900, "the host is imported")
    host.run_command(f"ping -c 1 -w 5 {guest.ip}")
    time.sleep(2)
    flows = {"broadcasts": Flow(host, guest, "192.168.0.255", 7000, 0.01), "unicasts": Flow(host, guest, port=7001, interval=0.01)}
    time.sleep(1)
    if not is_control:
        subprocess.run([fabric.binary, "restart", "rack-1", "--admin", fabric.directory], check=True)
    time.sleep(1)
    for name, flow in flows.items():
        lost_count, _, longest_loss = flow.stop_sending()
        fabric.check_true(f"no loss of the host's {name}", lost_count == 0, f"{lost_count} lost, for up to {longest_loss} s")


run_scenario(check_product)
