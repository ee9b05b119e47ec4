#!/usr/bin/env python3
"""A6, O5: after `watching NAME`, the output of `watch --list` is a true copy of the table. Default settings.

A VM is created after a backup, and ends with its server. Every reflector and switch is lost too, and the backup is restored. No node has the
address, but a running watch never prints its withdrawal within tombstone_retention, although it has printed `watching` again.

Cause: watchTable.endListing (client/watchtable.go) takes an absent record for a lag of the reflector, until the watermark passes its claim.
Nothing tells it that the fabric has lost its table. --control takes the backup after the VM's creation, so the copy stays true.
"""
import json
import time

from harness.deployment import require_condition, run_scenario
from harness.system import start_thread, wait_until


def check_product(fabric, is_control):
    def take_backup():
        fabric.run_evpn("backup --output backup.tar.gz -i inventory.yaml", 0, True)

    def list_watched_macs():
        states = {state["mac"]: state for state in map(json.loads, [line for line in lines if line.startswith("{")])}
        return sorted(mac for mac, state in states.items() if not state["withdrawn"])

    def list_table_macs():
        return sorted(mac for _, mac in fabric.get_locations("rr-1"))

    def read_lines():
        for line in watch.stdout:
            lines.append(line)

    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    fabric.attach_vm(1, 1)
    take_backup()
    watch, lines = fabric.processes.setdefault("watch", fabric.start_evpn("watch --json --list -i inventory.yaml")), []
    start_thread(read_lines)
    mac = fabric.attach_vm(2, 2)
    require_condition(lambda: mac in list_watched_macs(), f"the watch has {mac}")
    if is_control:
        take_backup()
    routers = fabric.list_nodes("reflectors", "switches")
    fabric.stop_nodes(*routers, "racks-2")
    fabric.delete_reflector_stores()
    fabric.run_evpn("restore backup.tar.gz --config etc/rr-1.yaml", 0, True)
    line_count = len(lines)
    fabric.start_nodes(*routers)
    require_condition(lambda: any("watching" in line for line in lines[line_count:]), "the watch has listed the restored table", 30)
    wait_until(lambda: list_watched_macs() == list_table_macs(), 20, 0.1)
    time.sleep(1)
    print("".join(lines))
    fabric.check_equal("live addresses of the watch, against those of rr-1", list_watched_macs(), list_table_macs())


run_scenario(check_product)
