#!/usr/bin/env python3
"""S1, R3, O5: after a restore, the reflectors remove again a subnet that a rack knows to have left its network.

After a backup, subnet 102 is removed from blue, and its VNI goes to a bridged tenant. Every reflector loses its disk while the switches
restart, and the racks keep running. The backup is restored once the fabric runs again. That tenant is then routed in blue.

Cause: SubnetState.Replaces (internal/core/vrf/link.go) makes a rack forget the removal when a switch with an empty table reports
version 0, so it does not contradict the backup. --control restores before the start.
"""
import shutil
import signal
import time

from harness.deployment import run_scenario
from harness.routed import add_network, attach_guest, count_datagrams, list_subnet_vnis


def check_product(fabric, is_control):
    def restore_backup():
        fabric.run_evpn("restore backup.tar.gz --config etc/rr-1.yaml", 0)

    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102])
    server = attach_guest(fabric, 11, 1, 101)
    fabric.run_evpn("backup --output backup.tar.gz -i inventory.yaml", 0)
    fabric.run_evpn("network remove-subnet blue --vni 102 -i inventory.yaml", 0)
    next_guest = attach_guest(fabric, 13, 2, 102)
    next_guest.run_command("ip neighbor replace 10.0.2.1 lladdr be:00:00:00:00:01 dev eth0")
    time.sleep(6)
    routers = fabric.list_nodes("reflectors", "switches")
    fabric.stop_nodes(*routers)
    fabric.delete_reflector_stores()
    if is_control:
        restore_backup()
    fabric.start_nodes(*routers)
    fabric.wait_until_settled()
    if not is_control:
        time.sleep(3)
        fabric.stop_nodes("rr-1", signal_number=signal.SIGTERM)
        shutil.rmtree(fabric.get_path("state", "rr-1"))
        restore_backup()
        fabric.start_nodes("rr-1")
        fabric.wait_until_settled()
    time.sleep(5)
    fabric.check_equal("datagrams from the next tenant to blue, and back", [count_datagrams(next_guest, server), count_datagrams(server, next_guest)], [0, 0])
    fabric.check_equal("subnets on rr-2", list_subnet_vnis(fabric, "rr-2"), {"blue": [101]})


run_scenario(check_product)
