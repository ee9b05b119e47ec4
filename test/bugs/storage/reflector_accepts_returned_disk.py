#!/usr/bin/env python3
"""C21, C22, C24, C19, R3: every reported commit is restored, also if the disk of data_dir was absent for a while.

The file system of rr-1 becomes read-only after an error, and is unmounted, checked and mounted again while rr-1 runs. Meanwhile
rr-1 rewrites its store below the mount point. It is settled afterwards, but its disk never gets the changes of that time.
(1) After an orderly restart of rr-1, a deleted VM is live again on every node.
(2) A durable VM and a subnet are on one disk only, and are lost with it.

Cause: Store.writeBatch (sys/store/store.go) numbers the commits of a rewritten store from 0 again. Store.openForCommits then
accepts the returned database, whose older commit has a higher number, and nothing is rewritten. The next commit gives it the
present retention watermark, so no start sees that it is old. --control has no disk error.
"""
import contextlib
import shutil
import signal
import subprocess
import time

from harness.deployment import require_condition, run_scenario
from harness.routed import add_network, list_subnet_vnis
from harness.storage import mount_large_disk
from harness.system import run_command
from harness.testbed import VNI


@contextlib.contextmanager
def repair_disk(fabric, disk, vm_number):
    if not fabric.is_control:
        run_command(f"mount -o remount,errors=remount-ro,abort {disk}")
        fabric.attach_vm(1, vm_number)
        require_condition(lambda: "disk_failing" in fabric.list_reason_kinds("rr-1"), "rr-1 reports disk_failing")
        time.sleep(2)
        run_command(f"umount {disk}")
        subprocess.run(["e2fsck", "-f", "-y", disk + ".img"], capture_output=True)
    time.sleep(3)
    fabric.wait_until_settled()
    yield
    time.sleep(1)
    if not fabric.is_control:
        run_command(f"mount -o loop {disk}.img {disk}")
    time.sleep(3)
    fabric.wait_until_settled()


def check_product(fabric, is_control):
    disk = fabric.cleanups.enter_context(mount_large_disk(fabric.get_path("state", "rr-1")))
    fabric.build_inventory({1: [1], 2: [2]}, tombstone_retention="2s")
    fabric.start_fabric()
    deleted_mac = [fabric.attach_vm(1, number) for number in range(1, 101)][0]
    add_network(fabric, "blue", 5001, [101])

    with repair_disk(fabric, disk, 300):
        fabric.detach_vm(1, deleted_mac)
        require_condition(lambda: not fabric.call_api("rr-1", "address", {"vni": VNI, "mac": deleted_mac}), "the tombstone is collected", 30)
    fabric.attach_vm(1, 200)
    fabric.stop_nodes("rr-1", signal_number=signal.SIGTERM)
    fabric.start_nodes("rr-1")
    fabric.wait_until_settled()
    time.sleep(10)
    for name in "rr-1", "rr-2", "leaf-1":
        fabric.check_equal(f"rack of the deleted VM on {name}", fabric.get_rack(deleted_mac, name), None)

    with repair_disk(fabric, disk, 301):
        new_mac = fabric.attach_vm(1, 201)
        fabric.run_evpn("network add-subnet blue --vni 102 --gateway 10.0.2.1/24 -i inventory.yaml", 0, True)
    fabric.attach_vm(1, 202)
    fabric.stop_nodes(*fabric.list_nodes())
    shutil.rmtree(fabric.get_path("state", "rr-2"))
    names = fabric.list_nodes("reflectors", "switches")
    fabric.start_nodes(*names)
    require_condition(lambda: all(fabric.get_status(name).get("serving") for name in names), "the reflectors and switches serve", 30)
    time.sleep(3)
    fabric.check_equal("rack of the durable VM after the loss of one disk", fabric.get_rack(new_mac), 1)
    fabric.check_equal("subnets after the loss of one disk", list_subnet_vnis(fabric, "rr-1"), {"blue": [101, 102]})


run_scenario(check_product)
