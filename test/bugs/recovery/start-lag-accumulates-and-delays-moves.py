#!/usr/bin/env python3
"""B3, C13: an unmanaged move takes under 1 s after restarts of a distant reflector.

reflector-2 has failed, and reflector-1 is 280 ms of round trip from the switches. It restarts twice. --control omits the restarts.
"""
import time

from harness.delay import delay_between_sites
from harness.recovery import run_scenario
from harness.system import require_condition, wait_until

MAC = "02:00:00:00:02:01"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5]}, reflector_count=2, switch_settings={"import": "all"})
    fabric.start_nodes()
    fabric.attach_vm(1, mac=MAC, ip="192.168.0.201")
    fabric.wait_until_durable(1, MAC)
    # The module delay numbers the nodes from 0.
    delay_between_sites([["reflector-0"], [f"switch-{number}" for number in range(5)]], 0.28)
    time.sleep(2)
    fabric.stop_node("reflector-2")
    time.sleep(4)
    for _ in range(0 if is_control else 2):
        fabric.stop_node("reflector-1")
        fabric.start_node("reflector-1")
        require_condition(lambda: fabric.has_status("reflector-1", "serving"), "reflector-1 serves", 20)
        time.sleep(5)
    time.sleep(5)
    for source, target in (1, 2), (2, 1), (1, 2):
        body = fabric.call_vm(source, "detach", MAC, migration=True)
        start = time.monotonic()
        fabric.attach_vm(**{**body, "rack": target})
        attach_duration = time.monotonic() - start
        wait_until(lambda: fabric.get_rack(MAC, "switch-5") == target, 4, 0.002)
        duration = time.monotonic() - start - attach_duration
        fabric.check_true(f"move to rack {target}", duration < 1, f"expected under 1 s, got {duration:.3f} s after an attach of {attach_duration:.3f} s")
        time.sleep(1)


run_scenario(check_product)
