#!/usr/bin/env python3
"""C16, C18: a late deletion does not withdraw a later VM with that MAC and sequence 1, also if a cut-off reflector has accepted it.

The later VM is a guest on a veth pair that sends nothing. --control heals the partition before the link of the old rack returns.
"""
import time

from harness.recovery import MAC, REFLECTORS, run_scenario
from harness.system import require_condition, run_command


def check_scenario(fabric, is_control):
    with open("/proc/sys/net/ipv6/conf/default/disable_ipv6", "w") as setting:
        setting.write("1")
    run_command("ip link add port0 mtu 1390 type veth peer name guest0 mtu 1390")
    run_command("ip link set guest0 up")
    run_command("ip link set port0 up")
    fabric.start_default_topology("1s", importing_racks=(2, 3), address_timeout="6s")
    fabric.attach_durably(1, managed=True, sequence="5")
    fabric.drop_packets("link", ["rack-1"], ["switch-1"])
    time.sleep(0.5)
    fabric.call_vm(1, "detach", MAC)
    require_condition(lambda: all(fabric.get_address(MAC, name) is None for name in [*REFLECTORS, "switch-2", "switch-3"]),
                      f"timeout of {MAC}, and collection of its tombstone", 20)

    fabric.drop_packets("sites", ["reflector-1", "switch-1"], ["reflector-2", "switch-2", "switch-3", "switch-4"])
    time.sleep(1)
    fabric.attach_durably(2, managed=True, interface="port0", sequence="1")
    fabric.require_rack("switch-3", 2)
    for rule_name in ("sites", "link") if is_control else ("link", "sites"):
        fabric.restore_packets(rule_name)
        time.sleep(2)

    time.sleep(3)
    racks = {name: fabric.get_rack(MAC, name) for name in [*REFLECTORS, "switch-2", "switch-3"]}
    state = fabric.call_vm(2, "list", MAC)[0]["state"]
    fabric.check_true("the VM keeps its address", set(racks.values()) == {2} and state == "durable",
                      f"expected rack 2 and durable, got {racks} and {state}; record: {fabric.get_address(MAC)}")


run_scenario(check_scenario)
