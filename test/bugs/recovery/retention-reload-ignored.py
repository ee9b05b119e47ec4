#!/usr/bin/env python3
"""C34, O17: after `config apply` raises tombstone_retention, a new tombstone stays for that long.

--control starts the reflectors with the long retention instead.
"""
import time

from harness.fabric import run_scenario
from harness.system import require_condition, wait_until

OBSERVATION_SECONDS = 12


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, reflector_count=2)
    fabric.update_configs("reflector", tombstone_retention="1h" if is_control else "2s")
    fabric.start_nodes()
    fabric.update_configs("reflector", tombstone_retention="1h")
    for name in ("reflector-1", "reflector-2"):
        fabric.apply_config(name)
        print(name, "reports tombstone_retention_s =", fabric.get_status(name)["detail"]["tombstone_retention_s"])
    mac = fabric.attach_durable_vm(1, 1, managed=True)
    fabric.detach_vm(1, mac)
    require_condition(lambda: fabric.get_address(mac).get("withdrawn_at"), f"{mac} is withdrawn")
    start = time.monotonic()
    is_collected = wait_until(lambda: fabric.get_address(mac) is None, OBSERVATION_SECONDS, 0.1)
    fabric.check_true("the tombstone stays for tombstone_retention = 1h", not is_collected,
                      f"{'collected' if is_collected else 'present'} after {time.monotonic() - start:.1f} s")


run_scenario(check_product)
