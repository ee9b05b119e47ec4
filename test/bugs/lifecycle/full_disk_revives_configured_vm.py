#!/usr/bin/env python3
"""B3, H13: a VM of the configuration's vms that was detached on a full disk stays away after a restart of its rack process.

--control leaves the disk empty.
"""
import contextlib
import os
import time

from harness.fabric import run_scenario
from harness.system import CLONE_NEWNS, call_libc, require_condition, run_command
from harness.testbed import VNI

# The MAC, managed, and the destination rack, or None for a deletion.
CASES = [("02:00:00:00:01:14", True, None), ("02:00:00:00:01:15", True, 2), ("02:00:00:00:01:16", False, 2)]


def check_operations(fabric, directory, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.configs["rack-1"]["data_dir"] = "rack-1.data"
    fabric.configs["rack-1"]["racks"][0]["vms"] = [
        {"vni": VNI, "mac": mac, "ip": f"192.168.0.{20 + index}", "managed": is_managed} for index, (mac, is_managed, _) in enumerate(CASES)]
    fabric.start_nodes()
    for mac, _, _ in CASES:
        fabric.require_vm_state(1, mac, "durable")
    with contextlib.suppress(OSError), open(os.path.join(directory, "filler"), "ab", buffering=0) as filler:
        while not is_control:
            filler.write(bytes(4096))
    expected_racks = {}
    for mac, _, destination in CASES:
        try:
            response = fabric.call_api("rack-1", "vm/detach", {"rack": 1, "vni": VNI, "mac": mac, "migration": bool(destination)})
        except RuntimeError as error:
            print(f"the detach was refused, which confirms nothing: {error}")
            continue
        if destination:
            fabric.attach_vm(**{**response, "rack": destination})
            fabric.require_vm_state(destination, mac, "durable")
        require_condition(lambda: fabric.get_rack(mac) == destination, f"the rack of {mac} is {destination}")
        expected_racks[mac] = destination
    time.sleep(2)
    fabric.restart_node("rack-1")
    samples = {mac: set() for mac in expected_racks}
    for _ in range(150):
        for mac in samples:
            samples[mac].add(fabric.get_rack(mac))
        time.sleep(0.02)
    for mac, destination in expected_racks.items():
        fabric.check_equal(f"racks of {mac} in the 3 s after the restart", samples[mac], {destination})
        fabric.check_equal(f"state of {mac} in rack 1", fabric.get_vm_state(1, mac), None)


def check_product(fabric, is_control):
    directory = fabric.get_path("rack-1.data")
    os.mkdir(directory)
    call_libc("unshare", CLONE_NEWNS)
    run_command("mount --make-rprivate /")
    run_command(f"mount -t tmpfs -o size=192k tmpfs {directory}")
    try:
        check_operations(fabric, directory, is_control)
    finally:
        run_command(f"umount --lazy {directory}")


run_scenario(check_product)
