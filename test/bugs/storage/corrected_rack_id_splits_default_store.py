#!/usr/bin/env python3
"""H13, H20, H21: the correction of a mistyped rack ID restores its VMs, and later changes outlast a restart.

A rack process with the default data_dir starts with its only rack ID mistyped, and a reload corrects that. No VM returns. The operator
attaches a VM again and later deletes it, and attaches another. The next restart drops that one, and lists the deleted VM as superseded.

Cause: readPreviousStore (internal/agent/location.go) does not move a store that has only other racks, so the mistyped start creates
a second one. The next start opens the first again, although the location files name the second. --control sets data_dir.
"""
import time

from harness.fabric import run_scenario
from harness.system import require_condition


def check_product(fabric, is_control):
    fabric.build_configs({1: [1]})
    config = fabric.configs["rack-1"]
    if is_control:
        config["data_dir"] = fabric.get_path("rack-data")
    fabric.start_nodes()
    deleted_mac = fabric.attach_durable_vm(1, 1, managed=True)
    config["racks"][0]["id"] = 11
    fabric.stop_node("rack-1")
    fabric.start_node("rack-1")
    process = fabric.processes["rack-1"]
    require_condition(lambda: process.poll() is not None or fabric.has_status("rack-1"), "rack-1 answers or refuses the file")
    config["racks"][0]["id"] = 1
    if process.poll() is None:
        fabric.apply_config("rack-1")
    else:
        fabric.restart_node("rack-1")
    fabric.wait_until_settled(*fabric.configs)
    fabric.check_equal("state of the VM after the correction", fabric.get_vm_state(1, deleted_mac), "durable")
    fabric.detach_vm(1, fabric.attach_durable_vm(1, 1, managed=True))
    later_mac = fabric.attach_durable_vm(1, 2, managed=True)
    fabric.restart_node("rack-1")
    time.sleep(3)
    fabric.check_equal("state of the later VM after a restart", fabric.get_vm_state(1, later_mac), "durable")
    fabric.check_equal("state and rack of the deleted VM", [fabric.get_vm_state(1, deleted_mac), fabric.get_rack(deleted_mac)], [None, None])


run_scenario(check_product)
