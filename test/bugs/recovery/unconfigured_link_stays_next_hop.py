#!/usr/bin/env python3
"""B2, C32: a link that has left the files of a stopped switch and of every reflector is withdrawn, also if the reflectors restart together.

--control restarts the reflectors one at a time.
"""
from harness.fabric import run_scenario
from harness.system import wait_until

REFLECTORS = ["reflector-1", "reflector-2"]


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [1, 3]}, reflector_count=2)
    fabric.start_nodes()
    for rack in 1, 2:
        fabric.attach_durable_vm(rack, rack)

    fabric.stop_node("switch-1")
    del fabric.configs["switch-1"]["links"][0]
    del fabric.configs["rack-1"]["racks"][0]["switches"][0]
    fabric.apply_config("rack-1")
    for names in [[name] for name in REFLECTORS] if is_control else [REFLECTORS]:
        for name in names:
            fabric.stop_node(name)
            fabric.configs[name]["switches"][0]["racks"] = [2]
        for name in names:
            fabric.start_node(name)
        wait_until(lambda: all(fabric.has_status(name, "serving") for name in names), 15)
    fabric.start_node("switch-1")
    fabric.wait_until_settled(*fabric.configs)
    wait_until(lambda: fabric.get_next_hops("switch-3", 1) == ["10.0.0.2"], 10, 0.1)
    fabric.check_equal("next hops of rack 1 on switch-3", fabric.get_next_hops("switch-3", 1), ["10.0.0.2"])


run_scenario(check_product)
