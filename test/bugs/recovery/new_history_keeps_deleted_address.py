#!/usr/bin/env python3
"""C21, C32: a switch that has missed a collection drops a deleted address, also while one switch of a new fabric has never run.

The VM is in the configuration of its rack, so its claim precedes the first recovery. --control runs switch-3 until the fabric serves.
"""
import time

from harness.recovery import IP, MAC, REFLECTORS, REMOTE_IP, REMOTE_MAC, run_scenario
from harness.system import require_condition, wait_until
from harness.testbed import VNI

# Seconds. CONVERGENCE_TIMEOUT is 3 times the deadline of C32.
TOMBSTONE_RETENTION, CONVERGENCE_TIMEOUT = 2, 15


def check_scenario(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]}, 2, None, {"tombstone_retention": f"{TOMBSTONE_RETENTION}s"})
    fabric.configs["rack-1"]["racks"][0]["vms"] = [{"vni": VNI, "mac": MAC, "ip": IP, "managed": True}]
    names = [name for name in fabric.configs if name != "rack-3" and (is_control or name != "switch-3")]
    fabric.start_without_waiting(*names)
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in names), "the nodes serve", 15)
    fabric.attach_durably(2, REMOTE_MAC, REMOTE_IP, managed=True)
    time.sleep(3)
    if is_control:
        fabric.stop_node("switch-3")
    fabric.require_rack("switch-2", 1)

    fabric.drop_packets("sessions", ["switch-2"], REFLECTORS)
    # The sessions close, so that TCP does not deliver the tombstone after the heal.
    time.sleep(3)
    fabric.call_vm(1, "detach", MAC)
    require_condition(lambda: all(fabric.get_address(MAC, name) is None for name in REFLECTORS), f"collection of the tombstone of {MAC}", 15)
    fabric.restore_packets("sessions")

    start = time.monotonic()
    wait_until(lambda: fabric.get_rack(MAC, "switch-2") is None, CONVERGENCE_TIMEOUT, 0.05)
    rack, status = fabric.get_rack(MAC, "switch-2"), fabric.get_status("switch-2")
    fabric.check_true("switch-2 drops the deleted address", rack is None,
                      f"expected None, got rack {rack} after {time.monotonic() - start:.1f} s; settled={status['settled']}, reasons={status.get('reasons')}")


run_scenario(check_scenario)
