#!/usr/bin/env python3
"""C14, H12: a restored managed VM with sequence 1 does not take the address from its later stay with sequence 2.

Rack 1 crashes while the VM is pending, and the orchestrator starts the VM in rack 2. Rack 1 restarts during a partition
of the two sites. --control restarts it after the heal.
"""
import time

from harness.recovery import IP, MAC, Observer, run_scenario
from harness.system import run_command

SITES = (["reflector-1", "switch-1", "switch-4"], ["reflector-2", "switch-2", "switch-3"])


def check_scenario(fabric, is_control, has_second_restart=False):
    with open("/proc/sys/net/ipv6/conf/default/disable_ipv6", "w") as setting:
        setting.write("1")
    run_command("ip link add port0 mtu 1390 up type veth peer name guest0 mtu 1390")
    run_command("ip link set guest0 up")
    fabric.start_default_topology(importing_racks=(1, 2, 3))
    fabric.drop_packets("sites", *SITES)
    fabric.drop_packets("link", ["rack-1"], ["switch-1"])
    fabric.attach_vm(1, mac=MAC, ip=IP, managed=True, sequence="1")
    fabric.stop_node("rack-1")
    fabric.restore_packets("link")
    fabric.attach_durably(2, managed=True, interface="port0", sequence="2")
    fabric.require_rack("switch-3", 2)
    time.sleep(1)

    if not is_control:
        fabric.start_node("rack-1")
    time.sleep(3)
    if has_second_restart and not is_control:
        fabric.stop_node("rack-1")
        fabric.start_node("rack-1")
        time.sleep(3)
    observer = Observer(fabric, "switch-3", 2)
    fabric.restore_packets("sites")
    observer.poll_answers(5)
    observer.check_convergence()
    states = [fabric.call_vm(rack, "list", MAC)[0]["state"] for rack in (1, 2)]
    fabric.check_true("states in racks 1 and 2", states == ["superseded", "durable"], f"expected superseded and durable, got {states}")


if __name__ == "__main__":
    run_scenario(check_scenario)
