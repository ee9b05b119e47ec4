#!/usr/bin/env python3
"""B4, R3, C22: a reflector never replaces the only good copy of its store.

After a power failure, every node starts before the file systems of the reflectors are mounted. Once they are, each reflector moves its
intact store to corrupt/, and writes its empty table there. A restart does not bring the networks and the addresses back.

Cause: Store.checkLastCommit (internal/sys/store/store.go) takes any other history for a lost store, also one that is older than the
process and was never read. --control mounts the file systems before the start.
"""
from harness.deployment import run_scenario
from harness.late_mounts import check_stores_after_restart, mount_disks, start_nodes, stop_and_unmount


def check_product(fabric, is_control):
    disks, mac = stop_and_unmount(fabric)
    if is_control:
        mount_disks(disks)
    start_nodes(fabric)
    if not is_control:
        mount_disks(disks)
    check_stores_after_restart(fabric, mac)


run_scenario(check_product)
