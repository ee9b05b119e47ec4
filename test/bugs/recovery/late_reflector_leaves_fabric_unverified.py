#!/usr/bin/env python3
"""C34, C30: one switch that has never run stops neither collection nor a restart of the reflectors with intact disks.

The racks start first, with configured VMs, and reflector-2 starts after reflector-1 has acknowledged those.
--control starts both reflectors together.
"""
import time

from harness.recovery import MAC, REFLECTORS, REMOTE_IP, REMOTE_MAC, SECOND_IP, SECOND_MAC, build_static_vms, run_scenario
from harness.system import require_condition, wait_until

# Seconds. COLLECTION_TIMEOUT is 8 times tombstone_retention.
COLLECTION_TIMEOUT, RECOVERY_TIMEOUT = 8, 20


def start_fabric(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2, 3]}, 2, None, {"tombstone_retention": "1s"})
    vms = fabric.configs["rack-1"]["racks"][0]["vms"] = build_static_vms(2, lambda _: True)
    fabric.start_without_waiting("rack-1", "rack-2")
    time.sleep(1)
    fabric.start_without_waiting("switch-1", "switch-2", *(REFLECTORS if is_control else ["reflector-1"]))
    require_condition(lambda: fabric.has_status("switch-1", "serving"), "switch-1 serves", 15)
    fabric.wait_until_durable(1, vms[0]["mac"])
    if not is_control:
        fabric.start_node("reflector-2")
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in fabric.processes), "the nodes serve", 15)


def check_scenario(fabric, is_control):
    start_fabric(fabric, is_control)
    fabric.attach_durably(2, REMOTE_MAC, REMOTE_IP, managed=True)
    fabric.attach_durably(1, managed=True)
    fabric.call_vm(1, "detach", MAC)
    is_collected = wait_until(lambda: fabric.get_address(MAC) is None, COLLECTION_TIMEOUT, 0.05)
    fabric.check_true("the tombstone is collected", is_collected, f"expected None, got {fabric.get_address(MAC)}")

    # switch-2 misses one route, so each reflector requests its records. The session closes within 3 s.
    fabric.drop_packets("sessions", ["switch-2"], REFLECTORS)
    time.sleep(3)
    fabric.attach_durably(1, SECOND_MAC, SECOND_IP, managed=True)
    fabric.stop_reflectors(keeps_disks=True)
    fabric.restore_packets("sessions")
    fabric.start_without_waiting(*REFLECTORS)
    is_serving = wait_until(lambda: all(fabric.has_status(name, "serving") for name in REFLECTORS), RECOVERY_TIMEOUT, 0.05)
    awaited = [reason["peer"] for reason in fabric.get_status("reflector-1").get("reasons") or [] if reason["kind"] == "source_awaited"]
    fabric.check_true("the reflectors serve", is_serving, f"serving={bool(is_serving)}, awaited: {awaited}")


run_scenario(check_scenario)
