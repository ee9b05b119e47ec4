#!/usr/bin/env python3
"""C19, C29: a reflector that reaches no other reflector acknowledges from its own disk.

reflector-2 is paused with SIGSTOP. --control ends it with SIGKILL instead.
"""
import signal
import time

from harness.fabric import format_ip, format_mac, run_scenario
from harness.system import require_condition, wait_until

ACKNOWLEDGEMENT_TIMEOUT_SECONDS = 20


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, reflector_count=2)
    fabric.start_nodes()
    fabric.attach_durable_vm(1, 1, managed=True)
    fabric.processes["reflector-2"].send_signal(signal.SIGKILL if is_control else signal.SIGSTOP)
    require_condition(lambda: fabric.get_status("reflector-1")["detail"]["reachable_reflectors"] == 1, "reflector-1 reaches only itself")
    mac, start = format_mac(2), time.monotonic()
    fabric.attach_vm(1, mac=mac, ip=format_ip(2), managed=True)
    wait_until(lambda: fabric.get_vm_state(1, mac) == "durable", ACKNOWLEDGEMENT_TIMEOUT_SECONDS, 0.05)
    fabric.check_equal(f"state of a new VM after {time.monotonic() - start:.1f} s", fabric.get_vm_state(1, mac), "durable")


run_scenario(check_product)
