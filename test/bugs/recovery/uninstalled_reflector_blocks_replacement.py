#!/usr/bin/env python3
"""C30, C31: a reflector that is not installed yet does not block the replacement of a disk, while another serves.

--control runs reflector-3 from the start, and kills it before the replacement.
"""
from harness.blocked_recoveries import check_serving, start_fabric
from harness.recovery import run_scenario


def check_scenario(fabric, is_control):
    start_fabric(fabric, [] if is_control else ["reflector-3"])
    fabric.stop_nodes("reflector-1", *(["reflector-3"] if is_control else []))
    fabric.replace_disk(1)
    fabric.start_node("reflector-1")
    check_serving(fabric, "reflector-1")


run_scenario(check_scenario)
