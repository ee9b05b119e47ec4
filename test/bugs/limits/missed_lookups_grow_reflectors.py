#!/usr/bin/env python3
"""S14, L20: frames of one guest to unused MACs take no lasting memory of the reflectors.

With 'import: on_demand' a guest sends to 900,000 unused MACs at the lookup rate. Each reflector of its switch grows, and
keeps that memory after the guest has stopped.

Cause: partialSession.addToFilter (replica/server_filters.go) keeps each key that a switch has asked for. The switch forgets
its negative answers without telling the reflector, and the bound is per switch and tenant segment, with no total.
--control sends the same frames with 'import: local'.
"""
import re
import time

from harness.guests import Guest
from harness.lookups import send_to_unused_macs
from harness.recovery import build_static_vms, run_scenario

MAX_GROWTH_MB = 8


def check_product(fabric, is_control):
    def read_memory_mb():
        with open(f"/proc/{fabric.processes['reflector-1'].pid}/status") as file:
            return int(re.search(r"RssAnon:\s+(\d+)", file.read()).group(1)) // 1024

    fabric.build_configs({1: [1], 2: [2]}, 1, {"import": "local" if is_control else "on_demand", "lookup_threshold": 10})
    fabric.configs["rack-2"]["racks"][0]["vms"] = build_static_vms(50, lambda _: True)
    fabric.start_nodes()
    guest = Guest(fabric, 10).attach_and_wait(1, managed=True)
    time.sleep(3)
    initial_mb = read_memory_mb()
    send_to_unused_macs(guest, 900_000, 18_000)
    time.sleep(20)
    final_mb = read_memory_mb()
    fabric.check_true(f"reflector-1 has grown by at most {MAX_GROWTH_MB} MB, 20 s after the last frame", final_mb - initial_mb <= MAX_GROWTH_MB, f"from {initial_mb} to {final_mb} MB")


run_scenario(check_product)
