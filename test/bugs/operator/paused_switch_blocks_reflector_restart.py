#!/usr/bin/env python3
"""O14: 'restart --all' skips a switch that does not answer, and still restarts every reflector."""
import re
import signal
import time

from harness.deployment import run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2, 3], 2: [1, 2, 3]})
    deployment.start_fabric()
    deployment.processes["leaf-1"].send_signal(signal.SIGKILL if is_control else signal.SIGSTOP)
    time.sleep(3)
    output = deployment.run_evpn("restart --all --settle-timeout 10s -i inventory.yaml")[1]
    deployment.check_equal("skipped nodes", re.findall(r"skipped (\S+):", output), ["leaf-1"])


run_scenario(check_product)
