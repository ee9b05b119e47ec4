#!/usr/bin/env python3
"""docs/incidents.md, Backup and restore: a reflector with an intact store writes the backup, or says why it refuses.

The disks of two of three reflectors fail. The third has the only intact store, and sessions with both. It waits 20 s, and then
refuses with "the store may still lack records after 20s:" and no cause. 0.4 wrote the backup at once.

Cause: Checkpoint.checkQuorum (internal/reflector/backup.go) reports only a disconnected voter, not one that cannot store its vote.
The timeout prints the reflector's own reasons, of which it has none. --control has one failed disk.
"""
from harness.deployment import require_condition, run_scenario
from harness.disk_faults import shut_down_disk
from harness.routed import add_network
from harness.storage import mount_large_disk


def check_product(fabric, is_control):
    names = ["rr-2"] if is_control else ["rr-2", "rr-3"]
    disks = {name: fabric.cleanups.enter_context(mount_large_disk(fabric.get_path("state", name))) for name in names}
    fabric.build_inventory({1: [1], 2: [2]}, 3)
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101])
    fabric.attach_vm(1, 1)
    for name, disk in disks.items():
        shut_down_disk(disk)
        require_condition(lambda: "disk_failing" in fabric.list_reason_kinds(name), f"{name} reports disk_failing")
    status, output = fabric.run_evpn("backup --output fabric.tar.gz -i inventory.yaml")
    refusal = next((line.strip() for line in output.splitlines() if "rr-1:" in line), "")
    fabric.check_true("the backup succeeds, or rr-1 names the cause", status == 0 or refusal != "" and not refusal.endswith(":"), refusal)


run_scenario(check_product)
