#!/usr/bin/env python3
"""Two rack processes start with one listen address in two network namespaces, from files in one directory, without data_dir.

With --control their ports differ.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest


def check_product(fabric, is_control):
    for rack in 1, 2:
        name, host = f"rack-{rack}", Guest(fabric, rack)
        fabric.configs[name] = {
            "listen": f"127.0.0.1:{1900 + rack * is_control}", "racks": [{"id": rack, "switches": [{"router_id": "10.0.0.1", "address": "127.0.0.1:1800"}]}],
        }
        host.run_command("ip link set lo up")
        with host.enter_namespace():
            fabric.start_node(name)
        time.sleep(2)
        fabric.check_true(f"{name} runs", fabric.processes[name].poll() is None, fabric.read_log(name)[-150:].strip())


run_scenario(check_product)
