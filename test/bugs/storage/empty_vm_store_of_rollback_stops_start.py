#!/usr/bin/env python3
"""H20, O35: a VM store that 0.4 has written opens whole. EVPN_RELEASE_0_4 is the path of the binary of 2e9e2cc1.

A rack process without VMs is rolled back to 0.4, and upgraded again. It then exits with "both files of the VM store are damaged".

Cause: the empty snapshot of 0.4 has only a header, so the store ID of the earlier snapshot still follows it. decodeLog
(internal/agent/vmstore/format.go) parses that ID beyond the frame's end, and requires an end mark. --control omits the rollback.
"""
import os
import signal

from harness.fabric import run_scenario
from harness.system import wait_until


def check_product(fabric, is_control):
    def has_started():
        return fabric.processes["rack-1"].poll() is None and fabric.has_status("rack-1", "serving")

    current, released = fabric.binary, os.environ["EVPN_RELEASE_0_4"]
    fabric.build_configs({1: [1]})
    fabric.configs["rack-1"]["data_dir"] = fabric.get_path("rack-data")
    fabric.start_nodes()
    fabric.binary = current if is_control else released
    fabric.restart_node("rack-1")
    fabric.stop_node("rack-1", signal.SIGTERM)
    fabric.binary = current
    fabric.start_node("rack-1")
    wait_until(lambda: fabric.processes["rack-1"].poll() is not None, 2)
    fabric.check_true("the rack process serves after the upgrade", wait_until(has_started), fabric.read_log("rack-1").splitlines()[-1])


run_scenario(check_product)
