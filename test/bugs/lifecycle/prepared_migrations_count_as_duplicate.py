#!/usr/bin/env python3
"""C17, O29: prepared migrations of a managed guest are not reported as a duplicate address.

The guest migrates between two racks by the steps of docs/hosts.md, under the sequences 1, 2, 3 and so on. There is
no fault, and no rack reclaims the address. --control detaches the source before it activates the destination.
"""
import time

from harness.recovery import IP, MAC, run_scenario
from harness.system import run_command

MIGRATION_COUNT = 6


def check_scenario(fabric, is_control):
    with open("/proc/sys/net/ipv6/conf/default/disable_ipv6", "w") as setting:
        setting.write("1")
    for rack in (1, 2):
        run_command(f"ip tuntap add port{rack} mode tap")
        run_command(f"ip link set port{rack} address {MAC} mtu 1390 up")
    fabric.start_default_topology(importing_racks=(1, 2, 3))
    fabric.attach_durably(1, managed=True, sequence="1", tap="port1")
    source, target = 1, 2
    for sequence in range(2, 2 + MIGRATION_COUNT):
        fabric.attach_vm(target, mac=MAC, ip=IP, managed=True, inactive=True, sequence=str(sequence), tap=f"port{target}")
        fabric.call_vm(source, "prepare", MAC, to_rack=target)
        if is_control:
            fabric.call_vm(source, "detach", MAC, migration=True)
        fabric.call_vm(target, "activate", MAC)
        fabric.wait_until_durable(target, MAC)
        if not is_control:
            time.sleep(0.1)
            fabric.call_vm(source, "detach", MAC, migration=True)
        source, target = target, source
        time.sleep(2)

    for name in ("switch-1", "switch-2"):
        duplicates = fabric.call_api(name, "duplicates")
        fabric.check_true(f"{name} reports no duplicate", not duplicates, f"expected none, got {duplicates}")


run_scenario(check_scenario)
