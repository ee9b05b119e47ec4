#!/usr/bin/env python3
"""B3, C14, H12: a restored port does not take the address from a later stay, also if it was attached during a link outage.

A guest moves from rack 2 to rack 1, which has no link at that instant. After the move is durable, rack 1 crashes, and during
a partition the port in rack 2 is activated. Rack 1 restarts before the heal. --control moves the guest after the link outage.
"""
import time

from harness.recovery import IP, MAC, Observer, run_scenario
from harness.system import require_condition, run_command

SITES = (["reflector-1", "switch-1", "switch-4"], ["reflector-2", "switch-2", "switch-3"])


def check_scenario(fabric, is_control):
    with open("/proc/sys/net/ipv6/conf/default/disable_ipv6", "w") as setting:
        setting.write("1")
    for rack in (1, 2):
        run_command(f"ip link add port{rack} mtu 1390 up type veth peer name guest{rack} mtu 1390")
        run_command(f"ip link set guest{rack} up")
    fabric.start_default_topology(importing_racks=(1, 2, 3))
    fabric.attach_durably(2, managed=True, interface="port2")
    fabric.drop_packets("link", ["rack-1"], ["switch-1"])
    time.sleep(1)
    if not is_control:
        fabric.attach_vm(1, mac=MAC, ip=IP, managed=True, interface="port1")
    fabric.restore_packets("link")
    fabric.wait_until_settled("rack-1", "switch-1")
    if is_control:
        fabric.attach_vm(1, mac=MAC, ip=IP, managed=True, interface="port1")
    fabric.wait_until_durable(1, MAC)
    require_condition(lambda: fabric.call_vm(2, "list", MAC)[0]["state"] == "superseded", "the port in rack 2 is superseded")
    time.sleep(2)

    fabric.stop_node("rack-1")
    fabric.drop_packets("sites", *SITES)
    time.sleep(4)
    fabric.call_vm(2, "activate", MAC)
    fabric.wait_until_durable(2, MAC)
    fabric.require_rack("switch-3", 2)
    time.sleep(1)
    fabric.start_node("rack-1")
    time.sleep(3)
    observer = Observer(fabric, "switch-3", 2)
    fabric.restore_packets("sites")
    observer.poll_answers(5)
    observer.check_convergence()
    states = [fabric.call_vm(rack, "list", MAC)[0]["state"] for rack in (1, 2)]
    fabric.check_true("states in racks 1 and 2", states == ["superseded", "durable"], f"expected superseded and durable, got {states}")


run_scenario(check_scenario)
