#!/usr/bin/env python3
"""B3: after a reboot of its first rack's machine, a VM of the inventory that has migrated stays in its new rack."""
import shutil
import signal
import time

from harness.deployment import format_ip, require_condition, run_scenario
from harness.fabric import format_mac
from harness.release import get_vm_state
from harness.testbed import VNI


def check_product(deployment, is_control):
    mac = format_mac(1)
    deployment.build_inventory({1: [1, 2], 2: [3, 4]})
    deployment.inventory["rack_processes"][0]["racks"][0]["vms"] = [{"vni": VNI, "mac": mac, "ip": format_ip(1), "managed": True}]
    deployment.write_inventory()
    deployment.start_fabric()
    deployment.migrate_vm(mac, 1, 2)
    require_condition(lambda: get_vm_state(deployment, 2, mac) == "durable", "the VM is durable in rack 2")
    # Without this restart, the address alternates between the racks instead of staying in rack 1.
    deployment.run_evpn("restart racks-2 -i inventory.yaml", 0)
    deployment.stop_nodes("racks-1", signal_number=signal.SIGTERM)
    if not is_control:
        # A reboot empties runtime_directory, whose default is on the tmpfs /run. It keeps state_directory.
        shutil.rmtree(deployment.get_path("run", "racks-1"))
    deployment.start_nodes("racks-1")
    require_condition(lambda: deployment.get_status("racks-1").get("serving"), "racks-1 serves")
    time.sleep(8)
    deployment.run_evpn("vm list -i inventory.yaml")
    deployment.check_equal("rack of the VM", deployment.get_rack(mac), 2)
    deployment.check_equal("state of the VM in rack 2", get_vm_state(deployment, 2, mac), "durable")
    deployment.check_equal("exit status of duplicates", deployment.run_evpn("duplicates -i inventory.yaml")[0], 0)


run_scenario(check_product)
