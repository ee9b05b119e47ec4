#!/usr/bin/env python3
"""O25: locate prints no rack for an IP that its VM has released, and that only a cut-off reflector still has.

--control leaves the partition out.
"""
import time

from harness.deployment import format_ip, run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]}, reflector_count=3)
    deployment.start_fabric()
    deployment.attach_vm(1, 1)
    mac = deployment.attach_vm(2, 2)
    time.sleep(1)
    if not is_control:
        deployment.partition_nodes(["rr-1"], deployment.list_nodes()[1:])
    deployment.detach_vm(2, mac)
    deployment.attach_vm(2, 2, ip=format_ip(3))
    time.sleep(12)
    output = deployment.run_evpn(f"locate {format_ip(2)} --all -i inventory.yaml")[1]
    deployment.check_true("locate prints no rack for the released IP", "is in rack" not in output, output.splitlines()[0])


run_scenario(check_product)
