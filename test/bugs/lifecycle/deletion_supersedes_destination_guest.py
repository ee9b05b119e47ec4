#!/usr/bin/env python3
"""H13: a guest that runs at a migration's destination keeps its address, although its source cancels and deletes the VM in a partition.

The guest is on a TAP device, and sends nothing. --control leaves out the cancellation and the deletion.
"""
import time

from harness.recovery import IP, MAC, run_scenario
from harness.system import run_command

SITES = (["reflector-1", "switch-1", "switch-4"], ["reflector-2", "switch-2", "switch-3"])


def check_scenario(fabric, is_control):
    with open("/proc/sys/net/ipv6/conf/default/disable_ipv6", "w") as setting:
        setting.write("1")
    fabric.start_default_topology(importing_racks=(1, 2, 3))
    source, target = ({"tap": name, "mac": MAC, "ip": IP, "managed": True} for name in ("source", "target"))
    for name in ("source", "target"):
        run_command(f"ip tuntap add {name} mode tap")
        run_command(f"ip link set {name} address {MAC} mtu 1390 up")
    fabric.attach_durably(1, sequence="10", **source)
    fabric.attach_vm(2, inactive=True, sequence="11", **target)
    fabric.call_vm(1, "prepare", MAC, to_rack=2)
    fabric.drop_packets("sites", *SITES)
    fabric.call_vm(2, "activate", MAC)
    fabric.wait_until_durable(2, MAC)
    if not is_control:
        fabric.call_vm(1, "activate", MAC)
        fabric.wait_until_durable(1, MAC)
        fabric.call_vm(1, "detach", MAC)
    time.sleep(2)
    fabric.end_faults()
    time.sleep(10)
    rack, state = fabric.get_rack(MAC, "switch-3"), fabric.call_vm(2, "list", MAC)[0]["state"]
    fabric.check_true(f"{MAC} has its address", (rack, state) == (2, "durable"), f"expected rack 2 and durable, got rack {rack} and {state}")


run_scenario(check_scenario)
