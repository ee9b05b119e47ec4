#!/usr/bin/env python3
"""R3, O35: an upgrade keeps the networks of 0.4. EVPN_RELEASE_0_4 is the path of the binary of 2e9e2cc1.

The reflectors and switches are upgraded, and subnet 102 is removed. The fabric then goes back to 0.4 with its backup, as CHANGELOG.md
says, and guests use that subnet. The next upgrade deletes it, and reports nothing.

Cause: 0.4 leaves the record log in place. Switch.RestoreRecords (internal/edge/recordlog.go) merged its tombstone, which superseded the
restored record. --control deletes the logs at the rollback.
"""
import glob
import os
import signal
import time

from harness.deployment import require_condition, run_scenario
from harness.routed import add_network, attach_guest, count_datagrams, list_subnet_vnis


def check_product(fabric, is_control):
    current, previous = fabric.binary, os.path.abspath(os.environ["EVPN_RELEASE_0_4"])

    def start_routers(binary):
        fabric.binary = binary
        fabric.start_nodes(*routers)
        fabric.wait_until_settled()

    fabric.binary = previous
    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    routers = fabric.list_nodes("reflectors", "switches")
    add_network(fabric, "blue", 5001, [101, 102])
    server = attach_guest(fabric, 11, 1, 101)
    fabric.run_evpn("backup --output backup.tar.gz -i inventory.yaml", 0)
    fabric.stop_nodes(*routers, signal_number=signal.SIGTERM)
    start_routers(current)
    fabric.run_evpn("network remove-subnet blue --vni 102 -i inventory.yaml", 0)

    fabric.stop_nodes(*routers, signal_number=signal.SIGTERM)
    fabric.delete_reflector_stores()
    for path in glob.glob(fabric.get_path("etc", "*.records")) if is_control else ():
        os.remove(path)
    fabric.run_evpn("restore backup.tar.gz --config etc/rr-1.yaml", 0, binary=previous)
    start_routers(previous)
    client = attach_guest(fabric, 12, 2, 102)
    require_condition(lambda: count_datagrams(client, server) == 20, "0.4 routes the restored subnet")

    fabric.stop_nodes(*routers, signal_number=signal.SIGTERM)
    start_routers(current)
    time.sleep(3)
    fabric.check_equal("subnets after the second upgrade", list_subnet_vnis(fabric, "rr-1"), {"blue": [101, 102]})
    fabric.check_equal("routed datagrams", count_datagrams(client, server), 20)


run_scenario(check_product)
