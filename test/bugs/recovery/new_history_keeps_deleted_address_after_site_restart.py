#!/usr/bin/env python3
"""C21, C32: a switch that has missed a collection and a restart of its reflectors drops a deleted address, while one switch has never run.

Switches 1 and 3 have reflectors 1 and 2, and switch-2 has reflectors 3 and 4. Every disk is kept. --control restarts no reflector.
"""
import signal
import time

from harness.recovery import IP, MAC, REFLECTORS, REMOTE_IP, REMOTE_MAC, run_scenario
from harness.system import require_condition, wait_until
from harness.testbed import VNI

# Seconds. CONVERGENCE_TIMEOUT is 3 times the deadline of C32.
TOMBSTONE_RETENTION, CONVERGENCE_TIMEOUT = 2, 15
SECOND_SITE_REFLECTORS = ["reflector-3", "reflector-4"]


def build_two_sites(fabric):
    fabric.build_configs({1: [1], 2: [2], 3: [3]}, 4, None, {"tombstone_retention": f"{TOMBSTONE_RETENTION}s"})
    for name, config in fabric.configs.items():
        if name.startswith("switch"):
            config["reflectors"] = config["reflectors"][2:] if name == "switch-2" else config["reflectors"][:2]
        elif name.startswith("reflector"):
            config["switches"] = [switch for switch in config["switches"] if (switch["racks"] == [2]) == (name in SECOND_SITE_REFLECTORS)]


def check_scenario(fabric, is_control):
    build_two_sites(fabric)
    fabric.configs["rack-1"]["racks"][0]["vms"] = [{"vni": VNI, "mac": MAC, "ip": IP, "managed": True}]
    fabric.start_node("rack-1")
    time.sleep(1)
    fabric.start_without_waiting(*REFLECTORS, *SECOND_SITE_REFLECTORS, "switch-1", "switch-2", "rack-2")
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in fabric.processes), "the nodes serve", 15)
    fabric.attach_durably(2, REMOTE_MAC, REMOTE_IP, managed=True)
    time.sleep(3)
    fabric.require_rack("switch-2", 1)

    fabric.drop_packets("sessions", ["switch-2"], SECOND_SITE_REFLECTORS)
    # The sessions close, so that TCP does not deliver the tombstone after the heal.
    time.sleep(3)
    fabric.call_vm(1, "detach", MAC)
    require_condition(lambda: all(fabric.get_address(MAC, name) is None for name in REFLECTORS + SECOND_SITE_REFLECTORS),
                      f"collection of the tombstone of {MAC}", 15)
    for name in () if is_control else SECOND_SITE_REFLECTORS:
        fabric.stop_node(name, signal.SIGTERM)
        fabric.start_node(name)
        require_condition(lambda: fabric.has_status(name, "serving"), f"{name} serves")
    fabric.restore_packets("sessions")

    start = time.monotonic()
    wait_until(lambda: fabric.get_rack(MAC, "switch-2") is None, CONVERGENCE_TIMEOUT, 0.05)
    rack, status = fabric.get_rack(MAC, "switch-2"), fabric.get_status("switch-2")
    fabric.check_true("switch-2 drops the deleted address", rack is None,
                      f"expected None, got rack {rack} after {time.monotonic() - start:.1f} s; settled={status['settled']}, reasons={status.get('reasons')}")


run_scenario(check_scenario)
