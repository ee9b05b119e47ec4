#!/usr/bin/env python3
"""C39: SIGTERM ends a switch with a stalled disk.

The disk of the record logs stalls, and a VM moves. leaf-3 outlasts SIGTERM and SIGKILL.

Cause: a thread of the switch wrote the record log (internal/sys/recordlog). --control moves no VM during the stall.
"""
import signal

from harness.deployment import run_scenario
from harness.record_log import stall_record_logs
from harness.system import wait_until


def check_product(fabric, is_control):
    with stall_record_logs(fabric, not is_control):
        process = fabric.processes["leaf-3"]
        for number in signal.SIGTERM, signal.SIGKILL:
            process.send_signal(number)
            fabric.check_true(f"leaf-3 has exited 5 s after {number.name}", wait_until(lambda: process.poll() is not None, 5))


run_scenario(check_product)
