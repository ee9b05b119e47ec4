#!/usr/bin/env python3
"""O5, docs/incidents.md: a subnet that was removed after a backup stays removed, because the switches log that.

Subnet 102 is removed after the backup. The record log of one running switch is then deleted, and that of the other truncated. Every
reflector later loses its disk while the switches are killed, and a restore revives that subnet.

Cause: the log (internal/sys/recordlog) was checked only at the next removal, and rewritten from the damaged file. --control leaves the files alone.
"""
import os
import time

from harness.deployment import require_condition, run_scenario
from harness.routed import add_network, list_subnet_vnis


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102])
    fabric.run_evpn("backup --output backup.tar.gz -i inventory.yaml", 0)
    fabric.run_evpn("network remove-subnet blue --vni 102 -i inventory.yaml", 0)
    paths = [fabric.get_path("etc", f"leaf-{number}.yaml.records") for number in (1, 2)]
    require_condition(lambda: all(os.path.exists(path) and os.path.getsize(path) for path in paths), "both switches have logged the removal")
    if not is_control:
        os.remove(paths[0])
        os.truncate(paths[1], 20)
    time.sleep(14)
    routers = fabric.list_nodes("reflectors", "switches")
    fabric.stop_nodes(*routers)
    fabric.delete_reflector_stores()
    fabric.run_evpn("restore backup.tar.gz --config etc/rr-1.yaml", 0)
    fabric.start_nodes(*routers)
    fabric.wait_until_settled()
    time.sleep(2)
    fabric.check_equal("subnets after the restore", list_subnet_vnis(fabric, "rr-1"), {"blue": [101]})


run_scenario(check_product)
