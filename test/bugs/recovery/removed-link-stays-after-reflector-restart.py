#!/usr/bin/env python3
"""B2, C32, C33: a link that was removed from a stopped switch's file is withdrawn, also if the reflectors restart meanwhile.

Switch-1 stops, both reflectors restart with their disks, and switch-1 starts without its link to rack 1.
--control restarts the reflectors one at a time.
"""
import time

from harness.fabric import run_scenario
from harness.system import wait_until

REFLECTORS, VNIS, ADDRESS_TIMEOUT = ["reflector-1", "reflector-2"], range(100, 110), 3


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [1, 3]}, reflector_count=2)
    fabric.update_configs("switch", address_timeout=f"{ADDRESS_TIMEOUT}s")
    fabric.start_nodes()
    macs = {vni: fabric.attach_durable_vm(1, vni, vni=vni) for vni in VNIS}

    fabric.stop_node("switch-1")
    del fabric.configs["switch-1"]["links"][0]
    del fabric.configs["rack-1"]["racks"][0]["switches"][0]
    fabric.apply_config("rack-1")
    for names in [[name] for name in REFLECTORS] if is_control else [REFLECTORS]:
        for name in names:
            fabric.stop_node(name)
        for name in names:
            fabric.start_node(name)
        wait_until(lambda: all(fabric.has_status(name, "serving") for name in names), 15)
    fabric.start_node("switch-1")
    fabric.wait_until_settled(*fabric.configs)
    time.sleep(10)
    for name in "switch-2", "switch-3":
        fabric.check_equal(f"next hops of rack 1 on {name}", fabric.get_next_hops(name, 1), ["10.0.0.2"])

    for vni, mac in macs.items():
        fabric.detach_vm(1, mac, vni=vni)

    def list_live_vnis():
        return [vni for vni, mac in macs.items() if fabric.get_rack(mac, vni=vni)]

    wait_until(lambda: not list_live_vnis(), 5 * ADDRESS_TIMEOUT, 0.1)
    fabric.check_equal(f"VNIs whose deleted VM is live after {5 * ADDRESS_TIMEOUT} s", list_live_vnis(), [])


run_scenario(check_product)
