#!/usr/bin/env python3
"""C34, C33: a switch that has never run stops neither collection nor aging, also if it is the only switch of a reflector.

switch-3 never runs, and is the only client of reflector-3. --control also makes switch-2 a client of reflector-3.
"""
import time

from harness.recovery import MAC, REMOTE_IP, REMOTE_MAC, SECOND_IP, SECOND_MAC, run_scenario
from harness.system import require_condition, wait_until

# Seconds.
TOMBSTONE_RETENTION, ADDRESS_TIMEOUT = 2, 2
COLLECTION_TIMEOUT, AGING_DEADLINE = 6 * TOMBSTONE_RETENTION, 1.25 * ADDRESS_TIMEOUT + 2


def start_fabric(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]}, 3, {"address_timeout": f"{ADDRESS_TIMEOUT}s"}, {"tombstone_retention": f"{TOMBSTONE_RETENTION}s"})
    clients = {1: [1, 2], 2: [1, 2], 3: [2, 3] if is_control else [3]}
    for number, switches in clients.items():
        config = fabric.configs[f"reflector-{number}"]
        config["switches"] = [config["switches"][switch - 1] for switch in switches]
    for number in (1, 2, 3):
        config = fabric.configs[f"switch-{number}"]
        config["reflectors"] = [config["reflectors"][reflector - 1] for reflector in clients if number in clients[reflector]]
    names = [name for name in fabric.configs if name not in ("switch-3", "rack-3")]
    fabric.start_without_waiting(*names)
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in names), "the nodes serve", 15)


def check_scenario(fabric, is_control):
    start_fabric(fabric, is_control)
    fabric.attach_durably(2, REMOTE_MAC, REMOTE_IP, managed=True)
    fabric.attach_durably(1, SECOND_MAC, SECOND_IP)
    fabric.attach_durably(1, managed=True)
    fabric.call_vm(1, "detach", MAC)
    is_collected = wait_until(lambda: fabric.get_address(MAC) is None, COLLECTION_TIMEOUT, 0.05)
    fabric.check_true("the tombstone is collected", is_collected, f"expected None within {COLLECTION_TIMEOUT} s, got {fabric.get_address(MAC)}")

    fabric.stop_node("reflector-1")
    fabric.start_node("reflector-1")
    require_condition(lambda: fabric.has_status("reflector-1", "serving"), "reflector-1 serves", 15)
    time.sleep(3)
    if fabric.get_rack(SECOND_MAC) != 1:
        raise RuntimeError(f"{SECOND_MAC} is not in rack 1")
    fabric.call_vm(1, "detach", SECOND_MAC)
    start = time.monotonic()
    wait_until(lambda: fabric.get_rack(SECOND_MAC) is None, 3 * AGING_DEADLINE, 0.05)
    rack, elapsed = fabric.get_rack(SECOND_MAC), time.monotonic() - start
    fabric.check_true("the deleted address times out", rack is None and elapsed <= AGING_DEADLINE,
                      f"expected None within {AGING_DEADLINE} s, got rack {rack} after {elapsed:.1f} s")


run_scenario(check_scenario)
