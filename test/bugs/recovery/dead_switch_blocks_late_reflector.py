#!/usr/bin/env python3
"""C30, C31: a dead switch does not block a reflector that is installed late, while two others serve.

--control keeps switch-3 running.
"""
from harness.blocked_recoveries import check_serving, start_fabric
from harness.recovery import run_scenario


def check_scenario(fabric, is_control):
    start_fabric(fabric, ["reflector-3"])
    if not is_control:
        fabric.stop_node("switch-3")
    fabric.start_node("reflector-3")
    check_serving(fabric, "reflector-3")


run_scenario(check_scenario)
