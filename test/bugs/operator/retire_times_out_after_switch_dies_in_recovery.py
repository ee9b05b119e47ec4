#!/usr/bin/env python3
"""O6: 'retire' ends the reflectors' wait for a dead rack, also if one of its switches has died during that wait."""
import time

from harness.deployment import require_condition, run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4], 3: [1, 2]}, tombstone_retention="2s")
    deployment.start_fabric()
    macs = {rack: deployment.attach_vm(rack, rack, vni=100 * rack) for rack in (1, 2)}
    deployment.run_evpn("backup --output fabric.tar.gz -i inventory.yaml", 0)
    # The backup becomes older than tombstone_retention, and leaf-3 and leaf-4 learn of a later floor.
    time.sleep(7)
    deployment.stop_nodes("rr-1", "rr-2", "leaf-1", "leaf-2", "racks-1")
    if not is_control:
        deployment.delete_reflector_stores()
        deployment.run_evpn("restore fabric.tar.gz --config etc/rr-1.yaml", 0)
    deployment.start_nodes("rr-1")
    require_condition(lambda: deployment.get_status("rr-1"), "rr-1 answers")
    deployment.start_nodes("rr-2", "leaf-1", "leaf-2")
    time.sleep(5)
    deployment.stop_nodes("leaf-1")
    time.sleep(2)
    deployment.run_evpn("show status -i inventory.yaml")
    deployment.check_equal("exit status of retire", deployment.run_evpn("retire racks-1 leaf-1 -i inventory.yaml --settle-timeout 15s")[0], 0)
    if not deployment.failures:
        racks = {rack: deployment.get_rack(mac, vni=100 * rack) for rack, mac in macs.items()}
        deployment.check_equal("racks of the VMs", racks, {1: None, 2: 2})
        deployment.check_equal("exit status of 'deploy ready --settled'", deployment.run_evpn("deploy ready --settled -i inventory.yaml")[0], 0)


run_scenario(check_product)
