#!/usr/bin/env python3
"""B3: a migrated, unmanaged VM of the inventory stays in rack 2, if its source reboots while that is down past address_timeout.

--control restarts racks-1 without a reboot.
"""
import shutil
import signal
import time

from harness.deployment import format_ip, require_condition, run_scenario
from harness.fabric import format_mac
from harness.release import get_vm_state
from harness.testbed import VNI


def check_product(deployment, is_control):
    mac = format_mac(1)
    deployment.build_inventory({1: [1, 2], 2: [3, 4]}, address_timeout="4s")
    deployment.inventory["rack_processes"][0]["racks"][0]["vms"] = [{"vni": VNI, "mac": mac, "ip": format_ip(1), "managed": False}]
    deployment.write_inventory()
    deployment.start_fabric()
    require_condition(lambda: get_vm_state(deployment, 1, mac) == "durable", "the VM is durable in rack 1")
    deployment.migrate_vm(mac, 1, 2)
    require_condition(lambda: get_vm_state(deployment, 2, mac) == "durable", "the VM is durable in rack 2")
    deployment.stop_nodes("racks-2")
    require_condition(lambda: deployment.get_rack(mac) is None, "the address times out", 30)
    deployment.stop_nodes("racks-1", signal_number=signal.SIGTERM)
    if not is_control:
        # A reboot empties runtime_directory.
        shutil.rmtree(deployment.get_path("run", "racks-1"))
    deployment.start_nodes("racks-1")
    require_condition(lambda: deployment.get_status("racks-1").get("serving"), "racks-1 serves")
    time.sleep(2)
    deployment.start_nodes("racks-2")
    time.sleep(10)
    deployment.run_evpn("vm list -i inventory.yaml")
    state = get_vm_state(deployment, 1, mac)
    deployment.check_true("the VM does not run in rack 1", state in (None, "superseded"), f"state {state}")
    deployment.check_equal("rack of the VM", deployment.get_rack(mac), 2)
    deployment.check_equal("exit status of duplicates", deployment.run_evpn("duplicates -i inventory.yaml")[0], 0)


run_scenario(check_product)
