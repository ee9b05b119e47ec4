#!/usr/bin/env python3
"""H13, C32: a confirmed detach of a managed VM withdraws its address, also if the rack process restarts before a reflector has it."""
import signal
import time

from harness.recovery import run_scenario
from harness.system import wait_until

MAC = "02:00:00:00:02:01"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, reflector_count=2)
    fabric.start_nodes()
    fabric.attach_vm(1, mac=MAC, ip="192.168.0.201", managed=True)
    fabric.wait_until_durable(1, MAC)
    fabric.drop_packets("links", ["rack-1"], ["switch-1", "switch-2"])
    fabric.call_vm(1, "detach", MAC)
    time.sleep(1)
    if not is_control:
        fabric.stop_node("rack-1", signal.SIGTERM)
        fabric.start_node("rack-1")
    fabric.restore_packets("links")
    fabric.wait_until_settled(*fabric.configs)
    wait_until(lambda: fabric.get_rack(MAC) is None, 15)
    fabric.check_equal("rack of the deleted VM 15 s after the last fault", fabric.get_rack(MAC), None)
    fabric.check_equal("exit status of locate", fabric.run_cli("locate", MAC, "--admin", fabric.directory).returncode, 1)


run_scenario(check_product)
