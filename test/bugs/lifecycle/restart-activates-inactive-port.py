#!/usr/bin/env python3
"""H7, H12: after a restart of its rack process, an inactive port still takes the address only at RARP or "vm activate"."""
import signal
import time

from harness.guests import Guest
from harness.recovery import run_scenario


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    Guest(fabric, 10).attach_and_wait(3)
    source = Guest(fabric, 30, has_ipv4=False)
    source.attach_to(1, managed=True)
    fabric.wait_until_durable(1, source.mac)
    # Linux sends MLD reports and router solicitations when this device gets carrier, but no RARP.
    Guest(fabric, 30, has_ipv4=False, has_ipv6=True).attach_to(2, managed=True, inactive=True)
    fabric.call_vm(1, "prepare", source.mac, to_rack=2)
    time.sleep(2)
    if not is_control:
        fabric.stop_node("rack-2", signal.SIGTERM)
        fabric.start_node("rack-2")
    changes = fabric.record_racks(source.mac, "switch-5", 8)
    fabric.check_true("switch-5 keeps rack 1", [rack for _, rack in changes] == [1], f"(seconds, rack) = {changes}")
    fabric.check_equal("states in racks 1 and 2", [fabric.get_state(rack, source.mac) for rack in (1, 2)], ["durable", "inactive"])


run_scenario(check_product)
