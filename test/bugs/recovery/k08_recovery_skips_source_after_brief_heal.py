#!/usr/bin/env python3
"""K8: A partition heals for a few milliseconds while reflector-2 and switch-3 recover."""
from harness.recovery import Observer, run_scenario


def check_scenario(fabric, is_control):
    fabric.start_default_topology()
    fabric.attach_durably(1, managed=True)
    sides = ["reflector-2", "switch-3"], ["reflector-1", "switch-1", "switch-2", "switch-4"]
    fabric.drop_packets("partition", *sides)
    fabric.stop_nodes("reflector-2", "switch-3")
    fabric.replace_disk(2)
    fabric.start_without_waiting("reflector-2", "switch-3")
    observer = Observer(fabric, "switch-3", 1)
    observer.poll_answers(2)
    fabric.restore_packets("partition")
    observer.poll_answers(2 if is_control else 0)
    fabric.drop_packets("partition", *sides)
    observer.poll_recovery(2)
    observer.check_convergence()


run_scenario(check_scenario)
