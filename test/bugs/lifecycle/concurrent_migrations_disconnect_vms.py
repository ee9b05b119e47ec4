#!/usr/bin/env python3
"""B3: each of 60 concurrent 'evpn vm migrate' commands interrupts its --interface VM for less than 1 s."""
import statistics
import subprocess

from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest, measure_longest_gaps

GUEST_COUNT, MAX_GAP = 60, 1.0


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    # One process hosts racks 1 and 2, as in the example of docs/hosts.md.
    fabric.configs["rack-1"]["racks"] += fabric.configs.pop("rack-2")["racks"]
    for name in ("switch-3", "switch-4"):
        fabric.configs[name]["links"][0]["address"] = fabric.configs["rack-1"]["listen"]
    fabric.start_nodes()
    client = Guest(fabric, 250).attach_and_wait(3)
    guests = [InterfaceGuest(fabric, number, f"vm{number}").attach_and_wait(1, managed=True) for number in range(1, GUEST_COUNT + 1)]

    def migrate_guests():
        commands = []
        for guest in guests:
            commands.append(subprocess.Popen(fabric.build_vm_command("migrate", 1, guest.mac, "--to-rack", "2"), stdout=subprocess.DEVNULL))
            if is_control:
                commands[-1].wait()
        fabric.check_equal("failed commands", sum(command.wait() != 0 for command in commands), 0)

    gaps = measure_longest_gaps(client, guests, migrate_guests)
    print(f"longest gap per VM: median {statistics.median(gaps):.2f} s, maximum {max(gaps)} s")
    fabric.check_equal(f"VMs with a gap above {MAX_GAP} s", sum(gap > MAX_GAP for gap in gaps), 0)


run_scenario(check_product)
