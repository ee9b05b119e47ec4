#!/usr/bin/env python3
"""B4, C16: the detach of a restored VM does not withdraw a later stay, also if its address was once forgotten.

A VM without a device takes the address of a port in rack 2 to rack 1, and `forget` makes rack 1 announce it again. Rack 1 crashes,
and during a partition the port in rack 2 is activated. Rack 1 restarts, and its VM is detached. --control leaves `forget` out.
"""
import time

from harness.recovery import MAC, Observer, run_scenario
from harness.system import require_condition, run_command
from harness.testbed import VNI

SITES = (["reflector-1", "switch-1", "switch-4"], ["reflector-2", "switch-2", "switch-3"])


def check_scenario(fabric, is_control):
    with open("/proc/sys/net/ipv6/conf/default/disable_ipv6", "w") as setting:
        setting.write("1")
    run_command("ip link add port0 mtu 1390 up type veth peer name guest0 mtu 1390")
    run_command("ip link set guest0 up")
    fabric.start_default_topology(importing_racks=(1, 2, 3))
    fabric.attach_durably(2, managed=True, interface="port0", sequence="1")
    fabric.attach_durably(1, managed=True, sequence="2")
    require_condition(lambda: fabric.call_vm(2, "list", MAC)[0]["state"] == "superseded", "the guest in rack 2 is superseded")
    if not is_control:
        fabric.call_api("reflector-1", "forget", {"vni": VNI, "mac": MAC, "sequence": 2})
    time.sleep(2)
    fabric.require_rack("switch-3", 1)

    fabric.stop_node("rack-1")
    fabric.drop_packets("sites", *SITES)
    time.sleep(4)
    fabric.call_vm(2, "activate", MAC)
    fabric.wait_until_durable(2, MAC)
    fabric.require_rack("switch-3", 2)
    time.sleep(1)
    fabric.start_node("rack-1")
    time.sleep(2)
    fabric.call_vm(1, "detach", MAC)
    time.sleep(1)
    observer = Observer(fabric, "switch-3", 2)
    fabric.restore_packets("sites")
    observer.poll_answers(5)
    observer.check_convergence()
    state = fabric.call_vm(2, "list", MAC)[0]["state"]
    fabric.check_true("state in rack 2", state == "durable", f"expected durable, got {state}")


run_scenario(check_scenario)
