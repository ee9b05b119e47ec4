#!/usr/bin/env python3
"""C38: a session outlasts a paused process.

Switch-1 is stopped by SIGSTOP for 95 s. --control pauses it for 20 s.
"""
import signal
import time

from harness.fabric import run_scenario


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, reflector_count=1)
    fabric.start_nodes()
    fabric.processes["switch-1"].send_signal(signal.SIGSTOP)
    time.sleep(20 if is_control else 95)
    fabric.processes["switch-1"].send_signal(signal.SIGCONT)
    fabric.wait_until_settled(*fabric.configs)
    fabric.check_equal("closed sessions", [line for line in fabric.read_log("reflector-1").splitlines() if "session closed" in line], [])


run_scenario(check_product)
