#!/usr/bin/env python3
"""H13, H17: a guest that has the IP of a deleted VM of the inventory stays reachable after a reboot of that VM's rack.

--control restarts racks-1 without a reboot.
"""
import shutil
import signal
import time

from harness.deployment import require_condition, run_scenario
from harness.fabric import format_mac
from harness.release import get_vm_state
from harness.tap_guests import Guest
from harness.testbed import VNI


def check_product(deployment, is_control):
    owner, client = Guest(2), Guest(3)
    mac = format_mac(1)
    deployment.build_inventory({1: [1, 2], 2: [3, 4], 3: [3, 4]})
    deployment.inventory["rack_processes"][0]["racks"][0]["vms"] = [{"vni": VNI, "mac": mac, "ip": owner.ip, "managed": True}]
    deployment.write_inventory()
    deployment.start_fabric()
    require_condition(lambda: get_vm_state(deployment, 1, mac) == "durable", "the VM is durable in rack 1")
    deployment.detach_vm(1, mac)
    require_condition(lambda: deployment.get_rack(mac) is None, "the address is withdrawn")
    owner.attach_device(deployment, 2)
    client.attach_device(deployment, 3)
    require_condition(lambda: client.can_reach(owner), "the client reaches the new owner of the IP")
    deployment.stop_nodes("racks-1", signal_number=signal.SIGTERM)
    if not is_control:
        # A reboot empties runtime_directory.
        shutil.rmtree(deployment.get_path("run", "racks-1"))
    deployment.start_nodes("racks-1")
    require_condition(lambda: deployment.get_status("racks-1").get("serving"), "racks-1 serves")
    time.sleep(2)
    wrong_answer_count = 0
    for _ in range(100):
        client.run_command("ip neighbor flush all")
        wrong_answer_count += not client.can_reach(owner) and mac in client.run_command("ip neighbor")
        time.sleep(0.1)
    deployment.run_evpn(f"locate {owner.ip} -i inventory.yaml")
    deployment.check_equal("resolutions of 100 that gave the deleted VM's MAC", wrong_answer_count, 0)


run_scenario(check_product)
