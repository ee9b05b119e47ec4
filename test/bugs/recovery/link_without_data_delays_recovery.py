#!/usr/bin/env python3
"""C20: reflectors that have lost their disks recover from the tables of the running switches.

A packet filter drops the data port's datagrams from one switch to one of its racks, and passes BFD. Every reflector then
restarts with an empty disk. No reflector serves for 33 s, so a new VM of another rack is not acknowledged either.

Cause: the switch polls that link for the rack's end marker (internal/edge/links/endmarker.go) without a timeout. --control omits the filter.
"""
import time

from harness.fabric import run_scenario
from harness.system import run_command, wait_until


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2, 3]}, reflector_count=2)
    fabric.start_nodes()
    macs = [fabric.attach_durable_vm(rack, rack, managed=True) for rack in (1, 2)]
    if not is_control:
        fabric.set_drop_rules([f"ip saddr {fabric.get_ip('switch-3')} ip daddr {fabric.get_ip('rack-2')} udp dport 1900"])
    time.sleep(2)
    fabric.stop_nodes("reflector-1", "reflector-2")
    for number in 1, 2:
        run_command(f"rm -r {fabric.get_path(f'data-{number}')}")
    for number in 1, 2:
        fabric.start_node(f"reflector-{number}")
    started_at = time.monotonic()
    is_serving = wait_until(lambda: fabric.has_status("reflector-1", "serving"), 15, 0.1)
    fabric.check_true("reflector-1 serves within 15 s", is_serving, f"after {time.monotonic() - started_at:.1f} s")
    if is_serving:
        fabric.check_equal("racks of the VMs", [fabric.get_rack(mac) for mac in macs], [1, 2])


run_scenario(check_product)
