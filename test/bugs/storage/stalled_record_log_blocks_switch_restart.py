#!/usr/bin/env python3
"""O14, O15: 'evpn restart' brings a switch with a stalled disk back or leaves it running.

The disk of the record logs stalls, and a VM moves. leaf-1 accepted the restart, closed its sockets and hung in execve, so no supervisor saw an exit.

Cause: a thread of the switch writes the record log (internal/sys/recordlog), and the restart checked only the drain file.
--control moves no VM during the stall.
"""
import time

from harness.deployment import run_scenario
from harness.record_log import stall_record_logs


def check_product(fabric, is_control):
    with stall_record_logs(fabric, not is_control):
        fabric.run_evpn("restart leaf-1 -i inventory.yaml --settle-timeout 10s")
        fabric.check_true("leaf-1 serves", fabric.get_status("leaf-1").get("serving"), fabric.read_log("leaf-1").splitlines()[-1])
    time.sleep(1)
    fabric.check_equal("exit status of the restart after the stall", fabric.run_evpn("restart leaf-1 -i inventory.yaml")[0], 0)


run_scenario(check_product)
