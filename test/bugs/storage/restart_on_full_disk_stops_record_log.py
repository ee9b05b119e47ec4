#!/usr/bin/env python3
"""O5, docs/incidents.md: a subnet that was removed after a backup stays removed, because the switches log that.

The switches restart on a full disk, with a removal in their record logs. The last block of each file has room for further entries.
Subnet 102 is then removed. Every reflector later loses its disk while the switches are killed, and a restore revives that subnet.

Cause: the first synced entry after a start rewrites the file (internal/sys/recordlog), which needs a free block. --control omits the restart.
"""
import os
import signal
import time

from harness.deployment import run_scenario
from harness.disk_faults import fill_disk, mount_disk
from harness.routed import add_network, list_subnet_vnis


def check_product(fabric, is_control):
    disk = os.environ["STATE_DIRECTORY"] = fabric.cleanups.enter_context(mount_disk(fabric.get_path("switch-state")))
    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102, 103])
    fabric.run_evpn("network remove-subnet blue --vni 103 -i inventory.yaml", 0)
    time.sleep(2)
    fabric.run_evpn("backup --output backup.tar.gz -i inventory.yaml", 0)
    fill_disk(disk)
    if not is_control:
        fabric.stop_nodes("leaf-1", "leaf-2", signal_number=signal.SIGTERM)
        fabric.start_nodes("leaf-1", "leaf-2")
        fabric.wait_until_settled()
    fabric.run_evpn("network remove-subnet blue --vni 102 -i inventory.yaml", 0)
    time.sleep(2)
    routers = fabric.list_nodes("reflectors", "switches")
    fabric.stop_nodes(*routers)
    fabric.delete_reflector_stores()
    fabric.run_evpn("restore backup.tar.gz --config etc/rr-1.yaml", 0)
    fabric.start_nodes(*routers)
    fabric.wait_until_settled()
    time.sleep(2)
    fabric.check_equal("subnets after the restore", list_subnet_vnis(fabric, "rr-1"), {"blue": [101]})


run_scenario(check_product)
