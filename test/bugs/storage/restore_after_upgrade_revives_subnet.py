#!/usr/bin/env python3
"""O5, docs/incidents.md: a subnet that was removed after a backup stays removed. EVPN_RELEASE_0_4 is the path of the binary of 2e9e2cc1.

Subnet 102 is removed under 0.4, after a backup. The fabric is upgraded, and both switches log that removal. Every reflector's database is
then moved away, as 'evpn restore' says, and the backup is restored while the switches restart. The subnet exists again.

Cause: the guard file outlasts the database, so readUnloggedUntil (internal/sys/store/directory.go) returns the time of the upgrade for a
restored backup too, and Set.restoreRemovals cancels the only copy of the removal. --control also deletes the guard file.
"""
import os
import signal
import time

from harness.deployment import require_condition, run_scenario
from harness.routed import add_network, list_subnet_vnis


def check_product(fabric, is_control):
    current, fabric.binary = fabric.binary, os.path.abspath(os.environ["EVPN_RELEASE_0_4"])
    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102])
    fabric.run_evpn("backup --output backup.tar.gz -i inventory.yaml", 0)
    fabric.run_evpn("network remove-subnet blue --vni 102 -i inventory.yaml", 0)
    fabric.attach_vm(1, 1)
    fabric.stop_nodes(*fabric.list_nodes(), signal_number=signal.SIGTERM)
    fabric.binary = current
    fabric.start_nodes(*fabric.list_nodes())
    fabric.wait_until_settled()
    paths = [fabric.get_path("etc", f"leaf-{number}.yaml.records") for number in (1, 2)]
    require_condition(lambda: all(os.path.exists(path) and os.path.getsize(path) for path in paths), "both switches have logged the removal")
    fabric.attach_vm(1, 2)

    routers = fabric.list_nodes("reflectors", "switches")
    fabric.stop_nodes(*routers, signal_number=signal.SIGTERM)
    fabric.run_evpn("restore backup.tar.gz --config etc/rr-1.yaml", 2)
    for name in fabric.list_nodes("reflectors"):
        os.rename(fabric.get_path("state", name, "format-2"), fabric.get_path(name + "-database"))
        if is_control:
            os.remove(fabric.get_path("state", name, "format-03"))
    fabric.run_evpn("restore backup.tar.gz --config etc/rr-1.yaml", 0)
    fabric.start_nodes("rr-1", "leaf-1", "leaf-2")
    time.sleep(2)
    fabric.start_nodes("rr-2")
    fabric.wait_until_settled()
    time.sleep(2)
    fabric.check_equal("subnets after the restore", list_subnet_vnis(fabric, "rr-1"), {"blue": [101]})


run_scenario(check_product)
