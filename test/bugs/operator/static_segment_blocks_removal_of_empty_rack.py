#!/usr/bin/env python3
"""O17, O18: the links of a rack that has never had a VM can be removed although they have static_segments.

--control omits static_segments.
"""
import time

from harness.fabric import run_scenario
from harness.testbed import VNI

SWITCHES = ["switch-1", "switch-2"]


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [1, 2]})
    if not is_control:
        for name in SWITCHES:
            fabric.configs[name]["links"][1]["static_segments"] = [VNI]
    fabric.start_nodes()
    for name in SWITCHES:
        time.sleep(2)
        fabric.configs[name]["links"].pop()
        result = fabric.call_api(name, "config", {"path": fabric.write_config(name), "apply": True})
        fabric.check_true(f"{name} removes its link to rack 2", result["applied"], result.get("refusal", "applied"))


run_scenario(check_product)
