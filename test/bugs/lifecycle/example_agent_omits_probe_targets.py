#!/usr/bin/env python3
"""H14, B3: a silent unmanaged guest that answers ARP on a VLAN keeps its address after 'hypervisor-agent.sh migrate'.

A thread emulates the VLAN device. --control uses 'evpn vm migrate'.
"""
import os
import subprocess
import time

from harness.fabric import run_scenario
from harness.guest_devices import start_vlan_device
from harness.guests import Guest

AGENT_PATH = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../examples/hypervisor-agent.sh")


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    for number in range(1, 5):
        fabric.configs[f"switch-{number}"]["address_timeout"] = "3s"
    fabric.start_nodes()
    guest = Guest(fabric, 20, has_ipv4=False)
    guest.attach_to(1)
    start_vlan_device(guest)
    fabric.require_vm_state(1, guest.mac, "durable")
    time.sleep(1)
    if is_control:
        fabric.run_vm_command("migrate", 1, guest.mac, to_rack=2)
    else:
        command = [AGENT_PATH, "migrate", fabric.get_path("rack-1.sock"), "1", "100", guest.mac, fabric.get_path("rack-2.sock"), "2"]
        subprocess.run(command, check=True, capture_output=True, timeout=20)
    for delay in (1, 10):
        time.sleep(delay)
        fabric.check_equal(f"rack of the guest after a further {delay} s", fabric.get_rack(guest.mac), 2)


run_scenario(check_product)
