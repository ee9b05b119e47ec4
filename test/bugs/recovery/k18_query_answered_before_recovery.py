#!/usr/bin/env python3
"""K18: A restarted switch must not answer HTTP 200 without the address, even while it is not serving."""
from harness.recovery import Observer, run_scenario


def check_scenario(fabric, is_control):
    fabric.start_default_topology()
    fabric.attach_durably(1, managed=True)
    fabric.require_rack("switch-3", 1)
    fabric.stop_node("reflector-2")
    if not is_control:
        fabric.stop_node("switch-3")
        fabric.start_node("switch-3")
    observer = Observer(fabric, "switch-3", 1, requires_serving=False)
    observer.poll_answers(5)
    observer.check_convergence()


run_scenario(check_scenario)
