#!/usr/bin/env python3
"""C30, C31: a reflector restarts with its intact disk while one reflector and one switch have never run.

switch-2 misses one route before the restart, so its digest differs and the reflector requests its records.
--control starts reflector-2 and switch-3 with the other nodes, and kills them before the first VM is attached.
"""
import time

from harness.recovery import REMOTE_IP, REMOTE_MAC, SECOND_IP, SECOND_MAC, run_scenario
from harness.system import require_condition, wait_until

# Seconds. The longest bound on the wait for one source is 32.5 s.
RECOVERY_TIMEOUT = 35
DEAD_NAMES = ["reflector-2", "switch-3"]


def check_scenario(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2, 3]}, 2, None, {"tombstone_retention": "2s"})
    names = [name for name in fabric.configs if is_control or name not in DEAD_NAMES]
    fabric.start_without_waiting(*names)
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in names), "the nodes serve", 15)
    if is_control:
        time.sleep(2)
        fabric.stop_nodes(*DEAD_NAMES)
    fabric.attach_durably(1, managed=True)
    fabric.attach_durably(2, REMOTE_MAC, REMOTE_IP, managed=True)
    time.sleep(4)

    fabric.drop_packets("sessions", ["switch-2"], ["reflector-1"])
    # The session closes, so that TCP does not deliver the route after the heal.
    time.sleep(3)
    fabric.attach_durably(1, SECOND_MAC, SECOND_IP, managed=True)
    fabric.stop_node("reflector-1")
    fabric.restore_packets("sessions")
    fabric.start_node("reflector-1")

    start = time.monotonic()
    is_serving = wait_until(lambda: fabric.has_status("reflector-1", "serving"), RECOVERY_TIMEOUT, 0.05)
    awaited = [reason["peer"] for reason in fabric.get_status("reflector-1").get("reasons") or [] if reason["kind"] == "source_awaited"]
    fabric.check_true("reflector-1 serves", is_serving, f"serving={bool(is_serving)} after {time.monotonic() - start:.1f} s, awaited: {awaited}")
    fabric.attach_vm(1, mac="02:00:00:00:04:01", ip="192.168.0.41", managed=True)
    state = fabric.call_vm(1, "wait", "02:00:00:00:04:01", timeout_s=3)["state"]
    fabric.check_true("a new VM is acknowledged", state == "durable", f"expected durable, got {state}")


run_scenario(check_scenario)
