#!/usr/bin/env python3
"""O5, B3: a VM that reuses a MAC after the backup supersedes the restored record, also with a lower sequence number."""
import time

from harness.deployment import require_condition, run_scenario
from harness.release import get_vm_state, wait_and_check_equal
from harness.testbed import VNI


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]}, tombstone_retention="2s")
    deployment.start_fabric()
    live_mac, deleted_mac = macs = [deployment.attach_vm(1, number, sequence="5") for number in (1, 2)]
    deployment.detach_vm(1, deleted_mac)
    deployment.run_evpn("backup --output fabric.tar.gz -i inventory.yaml", 0)
    deployment.detach_vm(1, live_mac)
    require_condition(lambda: not deployment.call_api("rr-1", "address", {"vni": VNI, "mac": live_mac}), "the tombstones are collected")
    time.sleep(1)
    for number in (1, 2):
        deployment.attach_vm(2, number, sequence="6" if is_control else "1")
    time.sleep(1)
    deployment.stop_nodes(*deployment.list_nodes())
    deployment.delete_reflector_stores()
    deployment.run_evpn("restore fabric.tar.gz --config etc/rr-1.yaml", 0)
    deployment.start_nodes("rr-1")
    require_condition(lambda: deployment.get_status("rr-1"), "rr-1 answers")
    deployment.start_nodes(*deployment.list_nodes()[1:])
    deployment.wait_until_settled()
    time.sleep(2)
    for mac in macs:
        wait_and_check_equal(deployment, f"rack and state of {mac}", lambda: (deployment.get_rack(mac), get_vm_state(deployment, 2, mac)), (2, "durable"))


run_scenario(check_product)
