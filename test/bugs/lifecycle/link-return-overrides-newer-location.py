#!/usr/bin/env python3
"""B3, C14: a rack whose links return does not take an address back from a later stay with a higher sequence."""
import time

from harness.guests import Guest
from harness.recovery import run_scenario


def check_product(fabric, is_control):
    # segment_hold_down only shortens the run. With its default, the outage must last over 30 s.
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]}, reflector_count=2, switch_settings={"segment_hold_down": "2s"})
    fabric.start_nodes()
    Guest(fabric, 10).attach_and_wait(3)
    # Neither device of the VM sends a frame.
    old, new = Guest(fabric, 30, has_ipv4=False), Guest(fabric, 30, has_ipv4=False)
    old.attach_to(1, managed=True, sequence="1")
    fabric.wait_until_durable(1, old.mac)
    if not is_control:
        fabric.drop_packets("links", ["rack-1"], ["switch-1", "switch-2"])
    time.sleep(1)
    new.attach_to(2, managed=True, sequence="2")
    fabric.wait_until_durable(2, new.mac)
    time.sleep(7)
    if not is_control:
        fabric.restore_packets("links")
    changes = fabric.record_racks(new.mac, "switch-5", 8)
    fabric.check_true("switch-5 keeps rack 2", [rack for _, rack in changes] == [2], f"(seconds, rack) = {changes}")
    fabric.check_equal("states in racks 1 and 2", [fabric.get_state(rack, new.mac) for rack in (1, 2)], ["superseded", "durable"])


run_scenario(check_product)
