#!/usr/bin/env python3
"""H12, O13: a restart of a rack process interrupts its --interface VMs for about 0.3 s, also if it has 100."""
from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest, measure_longest_gaps

MAX_GAP = 1.5


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    client = Guest(fabric, 250).attach_and_wait(2)
    guest_count = 2 if is_control else 100
    guests = [InterfaceGuest(fabric, number, f"vm{number}").attach_and_wait(1, managed=True) for number in range(1, guest_count + 1)]
    gap = max(measure_longest_gaps(client, guests[:2], lambda: fabric.restart_node("rack-1")))
    fabric.check_true(f"longest gap with {guest_count} VMs", gap <= MAX_GAP, f"expected at most {MAX_GAP} s, got {gap} s")


run_scenario(check_product)
