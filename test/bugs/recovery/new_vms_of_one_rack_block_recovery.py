#!/usr/bin/env python3
"""C30: a rack that keeps creating VMs does not prolong the recovery of the reflectors.

--control creates no VM.
"""
import itertools
import threading
import time

from harness.recovery import MAC, REFLECTORS, run_scenario
from harness.system import wait_until

# Seconds. The recovery takes about 2 s without new VMs.
RECOVERY_TIMEOUT = 12
# Each thread creates at most 100 VMs a second.
THREAD_COUNT, CREATION_INTERVAL = 6, 0.01


def create_vms(fabric, first_number, stop_event, created_macs):
    """Attach VMs to rack 1, managed if first_number is even, until stop_event is set."""
    for number in itertools.count(first_number, THREAD_COUNT):
        if stop_event.wait(CREATION_INTERVAL):
            return
        mac = f"02:00:00:01:{number >> 8:02x}:{number & 255:02x}"
        fabric.attach_vm(1, mac=mac, ip=f"10.1.{number >> 8}.{number & 255}", managed=number % 2 == 0)
        created_macs.append(mac)


def check_scenario(fabric, is_control):
    fabric.build_configs({1: [1], 4: [4]}, 2, None, {"tombstone_retention": "1s"})
    fabric.start_nodes()
    fabric.attach_durably(1, managed=True)
    fabric.attach_durably(4, "02:00:00:00:03:04", "192.168.0.4", managed=True)
    time.sleep(6)
    fabric.stop_node("switch-1")
    fabric.stop_reflectors(keeps_disks=False)
    stop_event, created_macs = threading.Event(), []
    creators = [threading.Thread(target=create_vms, args=(fabric, number + 1, stop_event, created_macs), daemon=True)
                for number in range(0 if is_control else THREAD_COUNT)]
    for creator in creators:
        creator.start()
    names, start = [*REFLECTORS, "switch-1"], time.monotonic()
    fabric.start_without_waiting(*names)
    is_serving = wait_until(lambda: all(fabric.has_status(name, "serving") for name in names), RECOVERY_TIMEOUT, 0.05)
    stop_event.set()
    fabric.check_true(f"{names} serve", is_serving, f"serving={is_serving} after {time.monotonic() - start:.1f} s and {len(created_macs)} new VMs")
    for creator in creators:
        creator.join()
    fabric.wait_until_settled(*names)
    for mac in [MAC, *created_macs[-2:]]:
        has_address = wait_until(lambda: fabric.get_rack(mac) == 1)
        fabric.check_true(f"reflector-1 has {mac}", has_address, f"expected rack 1, got {fabric.get_rack(mac)}")


run_scenario(check_scenario)
