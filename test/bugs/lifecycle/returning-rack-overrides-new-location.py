#!/usr/bin/env python3
"""B3, C14: a rack whose links return does not take an address from its newer location without a frame of the guest.

Rack 2 loses its links. Its managed VM, with sequence 100, is started in rack 1 with sequence 101. The old port
stays attached and sends nothing. The links return after segment_hold_down. --control does not cut the links.
"""
import time

from harness.fabric import format_mac, run_scenario
from harness.system import require_condition

LINK_RULES = ["ip saddr 127.0.2.2", "ip daddr 127.0.2.2"]
REFLECTOR_RULES = ["ip saddr {127.0.1.1, 127.0.1.2} ip daddr 127.0.0.0/24", "ip saddr 127.0.0.0/24 ip daddr {127.0.1.1, 127.0.1.2}"]


def evacuate_vm(fabric, number, vni, later_rules):
    """Move a VM while rack 2 has no link, and restore the links. later_rules apply from 1 s before that."""
    mac, link_rules = format_mac(number), [] if fabric.is_control else LINK_RULES
    for name in (f"old{number}", f"new{number}"):
        fabric.create_silent_tap(name, mac)
    fabric.attach_durable_vm(2, number, vni, managed=True, sequence="100", tap=f"old{number}")
    fabric.set_drop_rules(link_rules)
    time.sleep(1)
    fabric.attach_durable_vm(1, number, vni, managed=True, sequence="101", tap=f"new{number}")
    time.sleep(5)
    fabric.set_drop_rules(link_rules + later_rules)
    time.sleep(1)
    fabric.set_drop_rules(later_rules)
    require_condition(lambda: fabric.has_status("rack-2", "serving"), "rack 2 has a link")
    time.sleep(3)
    return mac


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]}, reflector_count=2)
    fabric.update_configs("switch", segment_hold_down="1s")
    fabric.start_nodes()

    changes = fabric.list_changes(evacuate_vm(fabric, 1, 100, []))
    fabric.check_true("the old rack does not replace the new one", all(rack == 1 for _, rack, _ in changes[1:]), f"(sequence, rack, is_withdrawn): {changes}")

    # Switches without reflectors cannot advertise the VM again, so the old location stays.
    mac = evacuate_vm(fabric, 2, 200, REFLECTOR_RULES)
    fabric.check_equal("rack on reflector-1 while the switches of rack 1 have no reflector", fabric.get_rack(mac, vni=200), 1)
    state = fabric.get_vm_state(2, mac, 200)
    fabric.check_true("the old port is not durable", state != "durable", state)


run_scenario(check_product)
