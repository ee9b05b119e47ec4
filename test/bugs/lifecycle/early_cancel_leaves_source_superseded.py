#!/usr/bin/env python3
"""H7: detaching the destination and activating the source cancels a migration, also before the source has heard of its activation.

The switches of the source are stopped during the three calls, which stands for the delay between two sites. --control
activates the source only once it is superseded.
"""
import signal
import time

from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(2)
    for number, is_managed in (20, True), (21, False):
        # Without --ip, the rack cannot probe the silent guest.
        source, destination = InterfaceGuest(fabric, number, f"source{number}"), InterfaceGuest(fabric, number, f"target{number}")
        name = {"vni": 100, "mac": source.mac}
        source.attach_to(1, managed=is_managed)
        source.send_rarp()
        fabric.require_vm_state(1, source.mac, "durable")
        fabric.run_vm_command("prepare", 1, source.mac, "--to-interface", destination.interface, to_rack=2)
        time.sleep(1)
        delayed = [] if is_control else [fabric.processes["switch-1"], fabric.processes["switch-2"]]
        for process in delayed:
            process.send_signal(signal.SIGSTOP)
        fabric.call_api("rack-2", "vm/activate", {"rack": 2, **name})
        time.sleep(0.02)
        fabric.call_api("rack-2", "vm/detach", {"rack": 2, **name})
        if is_control:
            fabric.require_vm_state(1, source.mac, "superseded")
        fabric.call_api("rack-1", "vm/activate", {"rack": 1, **name})
        for process in delayed:
            process.send_signal(signal.SIGCONT)
        time.sleep(3)
        fabric.check_equal(f"state of {source.mac} at the source", fabric.get_vm_state(1, source.mac), "durable")
        fabric.check_equal("rack of the address", fabric.get_rack(source.mac), 1)
        fabric.check_equal("replies to 10 pings", client.count_ping_replies(source.ip), 10)


run_scenario(check_product)
