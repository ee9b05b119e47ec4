#!/usr/bin/env python3
"""docs/hosts.md: a detached VM of the inventory returns once its entry is removed from vms and added again.

--control restarts the process without a reboot.
"""
import shutil
import signal

from harness.deployment import format_ip, require_condition, run_scenario
from harness.fabric import format_mac
from harness.release import get_vm_state, wait_and_check_equal
from harness.testbed import VNI


def check_product(deployment, is_control):
    mac = format_mac(1)
    deployment.build_inventory({1: [1, 2]})
    deployment.inventory["rack_processes"][0]["racks"][0]["vms"] = [{"vni": VNI, "mac": mac, "ip": format_ip(1), "managed": True}]
    deployment.write_inventory()
    deployment.start_fabric()
    deployment.detach_vm(1, mac)
    require_condition(lambda: deployment.get_rack(mac) is None, "the address is withdrawn")
    deployment.stop_nodes("racks-1", signal_number=signal.SIGTERM)
    rack = deployment.inventory["rack_processes"][0]["racks"][0]
    entries = rack.pop("vms")
    deployment.write_inventory()
    deployment.install_nodes("racks-1")
    deployment.start_nodes("racks-1")
    deployment.wait_until_settled()
    deployment.stop_nodes("racks-1", signal_number=signal.SIGTERM)
    rack["vms"] = entries
    deployment.write_inventory()
    deployment.install_nodes("racks-1")
    if not is_control:
        # A reboot empties runtime_directory, whose default is on the tmpfs /run.
        shutil.rmtree(deployment.get_path("run", "racks-1"))
    deployment.start_nodes("racks-1")
    deployment.wait_until_settled()
    wait_and_check_equal(deployment, "state of the VM", lambda: get_vm_state(deployment, 1, mac), "durable", 5)


run_scenario(check_product)
