#!/usr/bin/env python3
"""C16, C18: the deletion that a rack has queued without a link does not withdraw a later VM with that MAC and sequence 1.

The later VM is a guest on a veth pair that sends nothing. --control gives it a sequence above that of the deleted VM.
"""
import time

from harness.recovery import MAC, REFLECTORS, run_scenario
from harness.system import require_condition, run_command
from harness.testbed import VNI


def check_scenario(fabric, is_control):
    with open("/proc/sys/net/ipv6/conf/default/disable_ipv6", "w") as setting:
        setting.write("1")
    run_command("ip link add port0 mtu 1390 type veth peer name guest0 mtu 1390")
    run_command("ip link set guest0 up")
    run_command("ip link set port0 up")
    fabric.start_default_topology("1s", importing_racks=(2, 3), address_timeout="2s")
    fabric.attach_durably(1, managed=True, sequence="5")
    fabric.drop_packets("link", ["rack-1"], ["switch-1"])
    time.sleep(0.5)
    fabric.call_vm(1, "detach", MAC)
    require_condition(lambda: all(fabric.get_address(MAC, name) is None for name in [*REFLECTORS, "switch-2", "switch-3"]),
                      f"timeout of {MAC}, and collection of its tombstone", 15)
    fabric.attach_durably(2, managed=True, interface="port0", sequence="6" if is_control else "1")
    fabric.require_rack("switch-3", 2)

    fabric.restore_packets("link")
    time.sleep(6)
    changes = fabric.call_api("reflector-1", "changes", {"vni": VNI, "mac": MAC})
    later_changes = changes[:max(index for index, change in enumerate(changes) if change["rack"] == 2)]
    withdrawals = [change for change in later_changes if change.get("withdrawn_at")]
    fabric.check_true("no withdrawal follows the new location", not withdrawals, f"expected none, got {withdrawals}")
    rack, state = fabric.get_rack(MAC, "switch-3"), fabric.call_vm(2, "list", MAC)[0]["state"]
    fabric.check_true("the VM keeps its address", (rack, state) == (2, "durable"), f"expected rack 2 and durable, got rack {rack} and {state}")


run_scenario(check_scenario)
