#!/usr/bin/env python3
"""K4: Only reflector-2 has the address. It restarts behind a mesh partition, and switch-4 then joins."""
import time

from harness.recovery import REMOTE_IP, REMOTE_MAC, SECOND_IP, SECOND_MAC, Observer, read_rack_after_join, run_scenario


def check_scenario(fabric, is_control):
    fabric.start_default_topology(importing_racks=())
    fabric.attach_durably(1, REMOTE_MAC, REMOTE_IP, managed=True)
    fabric.drop_packets("partition", ["reflector-1"], ["reflector-2", "switch-1"])
    time.sleep(5)
    is_acknowledged = fabric.try_attach_vm(1) and fabric.wait_for_acknowledgement(1)
    fabric.stop_node("switch-1")
    if not is_control:
        fabric.stop_node("reflector-2")
        fabric.start_node("reflector-2")
    time.sleep(1)
    observer = Observer(fabric, "switch-4", 1, read_rack_after_join)
    observer.initial_answers = [] if is_acknowledged else [None]
    fabric.try_attach_vm(4, SECOND_MAC, SECOND_IP)
    observer.poll_recovery(5)
    # A repeated attach of an acknowledged VM could hide its loss.
    observer.check_convergence(lambda: (is_acknowledged or fabric.try_attach_vm(1)) and fabric.try_attach_vm(4, SECOND_MAC, SECOND_IP))


run_scenario(check_scenario)
