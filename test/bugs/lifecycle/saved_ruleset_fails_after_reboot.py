#!/usr/bin/env python3
"""The host's firewall, saved with 'nft list ruleset' while a VM is attached, loads after a reboot. --control saves it before the attach.

A new network namespace stands for the host after the reboot.
"""
import subprocess

from harness.fabric import run_scenario
from harness.guests import InterfaceGuest
from harness.system import run_command


def check_product(fabric, is_control):
    fabric.build_configs({1: [1]})
    fabric.start_nodes()
    run_command("nft add table inet firewall")
    if not is_control:
        InterfaceGuest(fabric, 1, "vm1").attach_to(1, managed=True)
    path = fabric.get_path("nftables.conf")
    with open(path, "w") as file:
        file.write(run_command("nft list ruleset"))
    result = subprocess.run(["unshare", "--net", "sh", "-c", 'nft -f "$0"; nft list tables inet', path], capture_output=True, text=True)
    fabric.check_true("the firewall is loaded", "firewall" in result.stdout, result.stderr.partition("\n")[0])


run_scenario(check_product)
