#!/usr/bin/env python3
"""K20: A managed VM is detached after config apply has removed its tenant segment from the link."""
import time

from harness.recovery import MAC, Observer, run_scenario
from harness.testbed import VNI


def check_scenario(fabric, is_control):
    fabric.start_default_topology()
    fabric.attach_durably(1, managed=True)
    fabric.require_rack("switch-3", 1)
    link, is_applied = fabric.configs["switch-1"]["links"][0], False
    if not is_control:
        link["segments"] = [VNI + 1]
        is_applied = fabric.try_apply_config("switch-1")  # A refusal is correct too.
        del link["segments"]
    time.sleep(1)
    fabric.call_vm(1, "detach", MAC)
    observer = Observer(fabric, "switch-3", None)
    observer.initial_answers = [1]
    observer.poll_answers(12)
    observer.initial_answers = []
    observer.poll_answers(1)
    if is_applied and not fabric.try_apply_config("switch-1"):
        raise RuntimeError("switch-1 refused its original configuration")
    observer.check_convergence()


run_scenario(check_scenario)
