#!/usr/bin/env python3
"""B4, R3, C22: a reflector leaves a disk unchanged that is mounted after its start and has changes that it has never read.

After a power failure, the disk of rr-2 is lost and that of rr-1 is not mounted. The operator finds both empty, and restores the last
backup on rr-1. When that disk is mounted, rr-1 moves the only store with the later changes to corrupt/, and writes the backup's table there.

Cause: Store.openForCommits (internal/sys/store/store.go) takes each number below the restored one for an earlier state. A backup has no
HISTORY, and keeps the number of the reflector that made it, which is higher if that one has started later. --control omits the restore.
"""
import os
import shutil
import signal
import time

from harness.deployment import require_condition, run_scenario
from harness.routed import add_network, list_subnet_vnis
from harness.storage import mount_large_disk
from harness.system import run_command


def check_product(fabric, is_control):
    def start_nodes():
        fabric.start_nodes(*names)
        require_condition(lambda: fabric.get_status("rr-1").get("serving"), "rr-1 serves", 30)

    disk = fabric.cleanups.enter_context(mount_large_disk(fabric.get_path("state", "rr-1")))
    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    fabric.run_evpn("restart rr-2 -i inventory.yaml", 0, True)
    fabric.wait_until_settled()
    fabric.attach_vm(2, 2)
    fabric.run_evpn("backup rr-2 --output fabric.tar.gz -i inventory.yaml", 0)
    add_network(fabric, "blue", 5001, [101])
    mac = fabric.attach_vm(1, 1)
    fabric.stop_nodes(*fabric.list_nodes())
    run_command(f"umount {disk}")
    shutil.rmtree(fabric.get_path("state", "rr-2"))
    if not is_control:
        fabric.run_evpn("restore fabric.tar.gz --config etc/rr-1.yaml", 0)
    names = ["rr-1", "rr-2", "leaf-1", "leaf-2", "racks-2"]
    start_nodes()
    run_command(f"mount -o loop {disk}.img {disk}")
    time.sleep(5)
    fabric.stop_nodes(*names, signal_number=signal.SIGTERM)
    start_nodes()
    time.sleep(3)
    fabric.check_equal("subnets on rr-1", list_subnet_vnis(fabric, "rr-1"), {"blue": [101]})
    fabric.check_equal("rack of the durable VM on rr-1", fabric.get_rack(mac), 1)
    fabric.check_equal("whether the disk has corrupt/", os.path.exists(os.path.join(disk, "corrupt")), False)


run_scenario(check_product)
