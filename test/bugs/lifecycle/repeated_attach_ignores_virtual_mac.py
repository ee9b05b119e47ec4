#!/usr/bin/env python3
"""An attach that adds a MAC to a port with --ips fails, or takes effect. It adds a virtual MAC of VRRP, and with --control an ordinary one."""
from harness.fabric import run_scenario
from harness.guests import InterfaceGuest


def check_product(fabric, is_control):
    fabric.build_configs({1: [1]})
    fabric.start_nodes()
    guest, mac = InterfaceGuest(fabric, 1, "vm1"), "02:00:00:00:02:01" if is_control else "00:00:5e:00:01:07"
    flags = ["--interface", guest.interface, "--managed", "--ips", guest.ip]
    fabric.run_vm_command("attach", 1, guest.mac, *flags)
    result = fabric.run_vm_command("attach", 1, guest.mac, *flags, "--macs", mac, must_succeed=False)
    fabric.check_equal(f"macs after exit status {result.returncode}", fabric.list_vms(1)[0].get("macs", []), [] if result.returncode else [mac])


run_scenario(check_product)
