#!/usr/bin/env python3
"""H7: detaching the destination and activating the source cancels a migration, also after the 5 s timeout of its pause.

The destination's switches are stopped from before its activation until after the cancellation. --control cancels 1 s after
the pause instead of 6.5 s.
"""
import signal
import time

from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest
from harness.testbed import VNI


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(3)
    source, destination = InterfaceGuest(fabric, 20, "source"), InterfaceGuest(fabric, 20, "target")
    name = {"vni": VNI, "mac": source.mac}
    source.attach_to(1, managed=True)
    fabric.require_vm_state(1, source.mac, "durable")
    fabric.run_vm_command("prepare", 1, source.mac, "--to-interface", destination.interface, to_rack=2)
    switches = [fabric.processes["switch-3"], fabric.processes["switch-4"]]
    fabric.run_vm_command("pause", 1, source.mac)
    for process in switches:
        process.send_signal(signal.SIGSTOP)
    fabric.call_api("rack-2", "vm/activate", {"rack": 2, **name})
    time.sleep(1 if is_control else 6.5)
    fabric.call_api("rack-2", "vm/detach", {"rack": 2, **name})
    fabric.call_api("rack-1", "vm/activate", {"rack": 1, **name})
    fabric.require_vm_state(1, source.mac, "durable")
    for process in switches:
        process.send_signal(signal.SIGCONT)
    time.sleep(6)
    fabric.check_equal("state of the source", fabric.get_vm_state(1, source.mac), "durable")
    fabric.check_equal("rack of the address", fabric.get_rack(source.mac), 1)
    fabric.check_equal("replies to 10 pings", client.count_ping_replies(source.ip), 10)


run_scenario(check_product)
