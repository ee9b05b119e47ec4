#!/usr/bin/env python3
"""B3: a managed VM of the inventory that migrates across a partition stays there after a reboot and a restart of its source.

--control restarts racks-1 without a reboot.
"""
import shutil
import signal
import time

from harness.deployment import format_ip, require_condition, run_scenario
from harness.fabric import format_mac
from harness.release import get_vm_state
from harness.system import run_command
from harness.testbed import VNI


def check_product(deployment, is_control):
    mac = format_mac(1)
    deployment.build_inventory({1: [1, 2], 2: [3, 4]})
    deployment.inventory["rack_processes"][0]["racks"][0]["vms"] = [{"vni": VNI, "mac": mac, "ip": format_ip(1), "managed": True}]
    deployment.write_inventory()
    deployment.start_fabric()
    require_condition(lambda: get_vm_state(deployment, 1, mac) == "durable", "the VM is durable in rack 1")
    deployment.partition_nodes(["rr-1", "leaf-1", "leaf-2"], ["rr-2", "leaf-3", "leaf-4"])
    time.sleep(3)
    deployment.migrate_vm(mac, 1, 2)
    require_condition(lambda: get_vm_state(deployment, 2, mac) == "durable", "the VM is durable in rack 2")
    deployment.stop_nodes("racks-1", signal_number=signal.SIGTERM)
    if not is_control:
        # A reboot empties runtime_directory.
        shutil.rmtree(deployment.get_path("run", "racks-1"))
    deployment.start_nodes("racks-1")
    require_condition(lambda: deployment.get_status("racks-1").get("serving"), "racks-1 serves")
    time.sleep(2)
    deployment.stop_nodes("racks-1", signal_number=signal.SIGTERM)
    deployment.start_nodes("racks-1")
    time.sleep(2)
    run_command("nft delete table ip partition")
    time.sleep(20)
    deployment.run_evpn("vm list -i inventory.yaml")
    state = get_vm_state(deployment, 1, mac)
    deployment.check_true("the VM does not run in rack 1", state in (None, "superseded"), f"state {state}")
    deployment.check_equal("rack of the VM", deployment.get_rack(mac), 2)
    deployment.check_equal("exit status of duplicates", deployment.run_evpn("duplicates -i inventory.yaml")[0], 0)


run_scenario(check_product)
