#!/usr/bin/env python3
"""B3, H12: an unmanaged VM that has moved while its upgraded rack process was down keeps its new rack, also behind switches of 0e3c786.

--control upgrades the switches too.
"""
import time

from deployment import VNI, require_condition, run_scenario
from release import get_vm_state, start_installed, start_mixed_fabric


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]}, address_timeout="10s")
    start_mixed_fabric(deployment, [] if is_control else ["leaf-1", "leaf-2"])
    mac = deployment.attach_vm(1, 1, managed=False)
    time.sleep(1)
    deployment.stop_nodes("racks-1")
    time.sleep(1)
    deployment.attach_vm(2, 1, managed=False)
    require_condition(lambda: deployment.get_rack(mac) == 2, "rr-1 has the VM in rack 2")
    time.sleep(1)
    start_installed(deployment, "racks-1")
    time.sleep(20)
    racks = [change["rack"] for change in reversed(deployment.call_api("rr-1", "changes", {"vni": VNI, "mac": mac}))]
    print("states in racks 1 and 2:", [get_vm_state(deployment, rack, mac) for rack in (1, 2)])
    deployment.check_true("rack 1 does not follow rack 2", 1 not in racks[racks.index(2):], f"racks in the changes: {racks}")


run_scenario(check_product)
