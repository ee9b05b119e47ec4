#!/usr/bin/env python3
"""A 'network delete' that has succeeded outlasts a restart of every node (R3, C23).

The reflectors' disks fail, so the first call ends with an error after 20 s, as it should. The operator repeats it.
Cause: the first call has left the tombstone in memory. Table.PlanNetworkDeletion then returns no record, and
NetworkChange.Advance returns success for a nil record without waiting for any disk.

--control lets no disk fail.
"""
import os
import subprocess
import time

from harness.disk_faults import mount_disk, remount_disk, shut_down_disk
from harness.fabric import run_scenario
from harness.routing import create_network
from harness.system import require_condition


def delete_network(fabric):
    command = [fabric.binary, "network", "delete", "blue", "--admin", fabric.get_socket_path("reflector-1")]
    result = subprocess.run(command, capture_output=True, text=True, timeout=40)
    print(f"network delete: exit {result.returncode}: {(result.stdout + result.stderr).strip()}")
    return result.returncode == 0


def check_product(fabric, is_control):
    disks = [fabric.cleanups.enter_context(mount_disk(fabric.get_path(f"disk-{number}"))) for number in (1, 2)]
    fabric.build_configs({1: [1]}, reflector_count=2)
    for number, disk in enumerate(disks, 1):
        fabric.configs[f"reflector-{number}"]["data_dir"] = os.path.join(disk, "store")
    fabric.start_nodes()
    create_network(fabric, "blue", 5001, {101: "10.0.1.1/24", 102: "10.0.2.1/24"})
    for disk in [] if is_control else disks:
        shut_down_disk(disk)
    is_acknowledged = any([delete_network(fabric), delete_network(fabric)])
    time.sleep(1)
    fabric.stop_nodes(*fabric.configs)
    for disk in disks:
        remount_disk(disk)
    for name in fabric.configs:
        fabric.start_node(name)
    require_condition(lambda: fabric.has_status("switch-1", "serving"), "switch-1 is serving", 20)
    names = [network["name"] for network in fabric.call_api("switch-1", "networks")]
    fabric.check_true("both calls have failed, or the network is gone after the restart", not is_acknowledged or not names,
                      f"acknowledged: {is_acknowledged}, networks: {names}")


run_scenario(check_product)
