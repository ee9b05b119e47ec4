#!/usr/bin/env python3
"""C16: a VM that was activated last in rack 2 keeps its address after a cancellation and a detach in rack 1, across a partition.

--control does not restart racks-2.
"""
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
    deployment.run_evpn(f"vm prepare --rack 1 --to-rack 2 -i inventory.yaml --vni {VNI} --mac {mac}", 0)
    deployment.partition_nodes(["rr-1", "leaf-1", "leaf-2"], ["rr-2", "leaf-3", "leaf-4"])
    time.sleep(3)
    for command in ("activate --rack 2", "activate --rack 1", "detach --rack 1", "activate --rack 2", "wait --rack 2"):
        deployment.run_evpn(f"vm {command} -i inventory.yaml --vni {VNI} --mac {mac}", 0)
        time.sleep(1)
    if not is_control:
        deployment.stop_nodes("racks-2", signal_number=signal.SIGTERM)
        deployment.start_nodes("racks-2")
    time.sleep(2)
    run_command("nft delete table ip partition")
    time.sleep(15)
    deployment.check_equal("state of the VM in rack 2", get_vm_state(deployment, 2, mac), "durable")
    deployment.check_equal("rack of the VM", deployment.get_rack(mac), 2)


run_scenario(check_product)
