#!/usr/bin/env python3
"""B4, H12: a managed VM without a device that was reported durable survives a reboot of its rack's machine.

A reboot empties the directory of the admin socket, which the rendered unit puts in /run. --control keeps that directory.
"""
import shutil
import signal
import time

from harness.fabric import run_scenario

ATTACHED_MAC, CONFIGURED_MAC, ADDRESS_TIMEOUT_SECONDS = "02:00:00:00:00:01", "02:00:00:00:00:02", 3


def check_product(fabric, is_control):
    fabric.build_configs({1: [1]})
    fabric.configs["switch-1"]["address_timeout"] = f"{ADDRESS_TIMEOUT_SECONDS}s"
    fabric.configs["rack-1"]["racks"][0]["vms"] = [{"vni": 100, "mac": CONFIGURED_MAC, "ip": "192.168.0.2", "managed": True}]
    fabric.start_nodes()
    fabric.attach_vm(1, mac=ATTACHED_MAC, ip="192.168.0.1", managed=True)
    fabric.require_vm_state(1, ATTACHED_MAC, "durable")
    fabric.stop_node("rack-1", signal.SIGTERM)
    if not is_control:
        shutil.rmtree(fabric.get_path("rack-1.sock.vms"))
    fabric.start_node("rack-1")
    fabric.wait_until_settled("rack-1")
    time.sleep(3 * ADDRESS_TIMEOUT_SECONDS)
    for mac in (CONFIGURED_MAC, ATTACHED_MAC):
        fabric.check_equal(f"state and rack of {mac}", (fabric.get_vm_state(1, mac), fabric.get_rack(mac)), ("durable", 1))


run_scenario(check_product)
