#!/usr/bin/env python3
"""K19: A deleted unmanaged VM must age out although its switch has restarted and reflector-2 is absent."""
from harness.recovery import MAC, Observer, run_scenario


def check_scenario(fabric, is_control):
    fabric.start_default_topology(address_timeout="2s")
    fabric.attach_durably(1)
    fabric.require_rack("switch-3", 1)
    if not is_control:
        fabric.stop_node("reflector-2")
    fabric.stop_node("switch-1")
    fabric.start_node("switch-1")
    is_serving = fabric.wait_for_serving("switch-1")
    fabric.call_vm(1, "detach", MAC)
    observer = Observer(fabric, "switch-3", None)
    # The address may stay for 15 s, and while switch-1 is not serving.
    observer.initial_answers = [1]
    if is_serving:
        observer.poll_answers(15)
        observer.initial_answers = []
        observer.poll_answers(1)
    observer.check_convergence()


run_scenario(check_scenario)
