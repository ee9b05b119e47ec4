#!/usr/bin/env python3
"""A fabric that starts with empty runtime and state directories hosts each VM of its inventory. --control migrates none before."""
import shutil
import signal

from harness.deployment import format_ip, run_scenario
from harness.fabric import format_mac
from harness.release import get_vm_state, wait_and_check_equal
from harness.testbed import VNI


def check_product(deployment, is_control):
    mac = format_mac(1)
    deployment.build_inventory({1: [1, 2], 2: [3, 4]})
    deployment.inventory["rack_processes"][0]["racks"][0]["vms"] = [{"vni": VNI, "mac": mac, "ip": format_ip(1), "managed": True}]
    deployment.write_inventory()
    deployment.start_fabric()
    if not is_control:
        deployment.migrate_vm(mac, 1, 2)
    deployment.stop_nodes(*deployment.list_nodes(), signal_number=signal.SIGTERM)
    for directory in ("run", "state"):
        shutil.rmtree(deployment.get_path(directory))
    deployment.start_fabric()
    deployment.run_evpn("config diff -i inventory.yaml")
    print(deployment.read_file("racks-1.log"))
    wait_and_check_equal(deployment, "states of the VM in racks 1 and 2", lambda: [get_vm_state(deployment, rack, mac) for rack in (1, 2)], ["durable", None], 5)
    deployment.check_equal("rack of the VM", deployment.get_rack(mac), 1)


run_scenario(check_product)
