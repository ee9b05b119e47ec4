#!/usr/bin/env python3
"""R3, C23: a change of a network returns once two disks have it, also while one of three reflectors has a failing disk.

rr-1 reports disk_failing. A third to a half of the calls of 'evpn network create -i' wait for 20 s and exit 2, although the change has taken
effect and is on both other disks. With rr-1 stopped, every call succeeds.

Cause: Fabric.SelectSource (ops/operator/source.go) takes the first serving reflector and ignores disk_failing. NetworkChange.Advance
(reflector/networkchanges.go) applies the change there, and then waits for that reflector's own disk. --control stops rr-1 instead.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.routed import list_subnet_vnis
from harness.storage import mount_large_disk
from harness.system import run_command

CALL_COUNT = 20


def check_product(fabric, is_control):
    disk = fabric.cleanups.enter_context(mount_large_disk(fabric.get_path("state", "rr-1")))
    fabric.build_inventory({1: [1, 2]}, 3)
    fabric.start_fabric()
    if is_control:
        fabric.stop_nodes("rr-1")
        time.sleep(4)
    else:
        run_command(f"mount -o remount,errors=remount-ro,abort {disk}")
        fabric.attach_vm(1, 1)
        require_condition(lambda: "disk_failing" in fabric.list_reason_kinds("rr-1"), "rr-1 reports disk_failing")
    calls = []
    for number in range(CALL_COUNT):
        calls.append(fabric.start_evpn(f"network create net-{number} --vni {5000 + number} -i inventory.yaml"))
        time.sleep(0.3)
    errors = [output for call in calls if (output := call.communicate()[0]) and call.returncode != 0]
    print(f"rr-2 has {len(list_subnet_vnis(fabric, 'rr-2'))} networks")
    fabric.check_true(f"failed calls of {CALL_COUNT}", not errors, f"{len(errors)} {errors[:1]}")


run_scenario(check_product)
