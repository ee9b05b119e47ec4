#!/usr/bin/env python3
"""B4, R3, C22: a reflector never replaces the only good copy of its store.

After a power failure, every node starts before the file systems of the reflectors are mounted, and is restarted once more. After the
mount, each reflector moves its intact store to corrupt/, and writes its empty table there.

Cause: Store.openForCommits (internal/sys/store/store.go) keeps a database only if its commit number exceeds restoredNumber. The first
start has numbered the commits of the empty store from the wall clock, so the second has restored a higher one. --control omits the restart.
"""
import signal
import time

from harness.deployment import require_condition, run_scenario
from harness.routed import add_network, list_subnet_vnis
from harness.storage import mount_large_disk
from harness.system import run_command


def check_product(fabric, is_control):
    def mount_disks():
        for disk in disks:
            run_command(f"mount -o loop {disk}.img {disk}")

    def start_nodes():
        fabric.start_nodes(*names)
        require_condition(lambda: all(fabric.get_status(name).get("serving") or fabric.processes[name].poll() for name in reflectors), "the reflectors serve or have exited", 30)

    reflectors = ["rr-1", "rr-2"]
    disks = [fabric.cleanups.enter_context(mount_large_disk(fabric.get_path("state", name))) for name in reflectors]
    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101])
    mac = fabric.attach_vm(1, 1)
    fabric.stop_nodes(*fabric.list_nodes())
    for disk in disks:
        run_command(f"umount {disk}")
    names = [*reflectors, "leaf-1", "leaf-2", "racks-2"]
    start_nodes()
    if not is_control:
        time.sleep(3)
        fabric.stop_nodes(*names, signal_number=signal.SIGTERM)
        start_nodes()
    mount_disks()
    time.sleep(5)
    fabric.stop_nodes(*names, signal_number=signal.SIGTERM)
    start_nodes()
    time.sleep(3)
    for name in reflectors:
        fabric.check_equal(f"subnets on {name}", list_subnet_vnis(fabric, name), {"blue": [101]})
        fabric.check_equal(f"rack of the durable VM on {name}", fabric.get_rack(mac, name), 1)


run_scenario(check_product)
