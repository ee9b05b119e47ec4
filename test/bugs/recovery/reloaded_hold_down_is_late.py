#!/usr/bin/env python3
"""O17: a lower segment_hold_down applies without a restart, at least to a tenant segment that is joined after the reload.

A switch joins VNI 99 with a hold-down of 1 h, which a reload lowers to 1 s. The only local VM of VNI 100 then arrives and leaves.
--control starts with 1 s.
"""
from harness.fabric import run_scenario
from harness.system import wait_until

RESIDENT_MAC, MOVED_MAC = "02:00:00:00:07:01", "02:00:00:00:07:02"


def check_product(fabric, is_control):
    def count_segments():
        return fabric.get_status("switch-1")["detail"]["tenant_segments"]

    fabric.build_configs({1: [1], 2: [2]})
    fabric.configs["switch-1"]["segment_hold_down"] = "1s" if is_control else "1h"
    fabric.start_nodes()
    fabric.attach_vm(1, vni=99, mac=RESIDENT_MAC, ip="192.168.0.1", managed=True)
    fabric.require_vm_state(1, RESIDENT_MAC, "durable", 99)
    fabric.configs["switch-1"]["segment_hold_down"] = "1s"
    fabric.apply_config("switch-1")
    fabric.attach_vm(1, mac=MOVED_MAC, ip="192.168.0.2", managed=True)
    fabric.require_vm_state(1, MOVED_MAC, "durable")
    fabric.run_vm_command("migrate", 1, MOVED_MAC, to_rack=2)
    wait_until(lambda: count_segments() == 1, 15)
    fabric.check_equal("imported tenant segments within 15 s", count_segments(), 1)


run_scenario(check_product)
