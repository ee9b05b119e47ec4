#!/usr/bin/env python3
"""A guest whose network namespace is deleted must lose its address, and must not take traffic from its replacement."""

import os
import time

from harness.fabric import run_scenario
from harness.guests import Guest, measure_flow
from harness.system import wait_until
from harness.testbed import VNI

ADDRESS_TIMEOUT = 3


def run_test(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    for number in range(1, 7):
        fabric.configs[f"switch-{number}"]["address_timeout"] = f"{ADDRESS_TIMEOUT}s"
    fabric.start_nodes()
    deleted, client = Guest(fabric, 1).attach_and_wait(1), Guest(fabric, 2).attach_and_wait(3)
    if measure_flow(client, deleted, 0.5)["lost_count"]:
        raise RuntimeError("the flow has losses before the trigger")

    if is_control:
        deleted.run_command("ip link delete eth0")
    # This is the last reference to the namespace outside the rack process, so closing it equals 'ip netns delete'.
    os.close(deleted.descriptor)

    wait_until(lambda: fabric.get_rack(deleted.mac) is None, 3 * (1.25 * ADDRESS_TIMEOUT + 2))
    fabric.check_equal("state of the deleted guest", fabric.call_api("rack-1", "vm/list", {"vni": VNI, "mac": deleted.mac})[0]["state"], "failed")
    fabric.check_equal("rack of the deleted guest after three times the aging deadline", fabric.get_rack(deleted.mac), None)

    replacement = Guest(fabric, 1)
    replacement.attach_to(2, ip=replacement.ip)
    time.sleep(1.5)
    result = measure_flow(client, replacement, 12)
    fabric.check_true("the guest that is created again in rack 2 gets its traffic", result["lost_count"] == 0, result)


run_scenario(run_test)
