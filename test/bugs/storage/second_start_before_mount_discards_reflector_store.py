#!/usr/bin/env python3
"""B4, R3, C22: a reflector never replaces the only good copy of its store.

After a power failure, every node starts before the file systems of the reflectors are mounted, and is restarted once more. After the
mount, each reflector moves its intact store to corrupt/, and writes its empty table there.

Cause: Store.openForCommits (internal/sys/store/store.go) keeps a database only if its commit number exceeds restoredNumber. The first
start has numbered the commits of the empty store from the wall clock, so the second has restored a higher one. --control omits the restart.
"""
import time

from harness.deployment import run_scenario
from harness.late_mounts import check_stores_after_restart, mount_disks, restart_nodes, start_nodes, stop_and_unmount


def check_product(fabric, is_control):
    disks, mac = stop_and_unmount(fabric)
    start_nodes(fabric)
    if not is_control:
        time.sleep(3)
        restart_nodes(fabric)
    mount_disks(disks)
    check_stores_after_restart(fabric, mac)


run_scenario(check_product)
