#!/usr/bin/env python3
"""C24, C22, C18: a reflector finds the deletion of a store file, and what it acknowledges afterwards survives SIGKILL.

The deleted file is format-2/marker.format-version.*. --control deletes format-2/marker.manifest.* instead.
"""
import glob
import os
import signal
import time

from harness.fabric import run_scenario
from harness.system import require_condition


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]})
    fabric.start_nodes()
    macs = [fabric.attach_durable_vm(1, 1, managed=True)]
    # The process that has created the store tracks the file. Any later process does not.
    fabric.stop_node("reflector-1", signal.SIGTERM)
    fabric.start_node("reflector-1")
    fabric.wait_until_settled(*fabric.configs)
    macs.append(fabric.attach_durable_vm(1, 2, managed=True))

    pattern = "marker.manifest.*" if is_control else "marker.format-version.*"
    (path,) = glob.glob(fabric.get_path("data-1/format-2/" + pattern))
    os.remove(path)
    time.sleep(3)
    macs.append(fabric.attach_durable_vm(1, 3, managed=True))
    status = fabric.get_status("reflector-1")
    print(f"3 s after the deletion: settled={status['settled']}, store_rewrites={status['detail']['counters']['store_rewrites']}")

    # The rack process stays down, so only the store has the addresses.
    for name in list(fabric.processes):
        fabric.stop_node(name)
    for name in ("reflector-1", "switch-1", "switch-2"):
        fabric.start_node(name)
    require_condition(lambda: fabric.has_status("reflector-1", "serving"), "reflector-1 serves")
    fabric.check_equal("racks of the acknowledged addresses", [fabric.get_rack(mac) for mac in macs], [1, 1, 1])


run_scenario(check_product)
