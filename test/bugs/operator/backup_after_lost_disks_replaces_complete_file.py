#!/usr/bin/env python3
"""O3: 'backup' keeps the earlier file if the reflectors have lost their tables, and no switch of some rack is heard.

Both reflectors lose their disks, and the switches of rack 1 restart. Rack 2 and its switches are cut off, and still have their addresses.
With --control the switches of rack 1 do not restart, so they tell the reflectors a watermark. A short tombstone_retention provides one at once.
"""
import time

from harness.deployment import require_condition, run_scenario

VM_COUNT = 6


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]}, tombstone_retention="3s")
    deployment.start_fabric()
    deployment.attach_vm(1, 1)
    for number in range(2, VM_COUNT + 1):
        deployment.attach_vm(2, number, vni=200)
    time.sleep(10)
    deployment.run_evpn("backup --output fabric.tar.gz -i inventory.yaml", 0)

    deployment.isolate_nodes(["leaf-3", "leaf-4", "racks-2"])
    restarted_names = ["rr-1", "rr-2"] + ([] if is_control else ["leaf-1", "leaf-2"])
    deployment.stop_nodes(*restarted_names)
    deployment.delete_reflector_stores()
    deployment.start_nodes(*restarted_names)
    require_condition(lambda: all(deployment.get_status(name).get("serving") for name in ("rr-1", "rr-2")), "both reflectors serve", 45)
    time.sleep(3)
    deployment.run_evpn("show status -i inventory.yaml")
    deployment.run_evpn("backup --output fabric.tar.gz -i inventory.yaml")

    deployment.stop_nodes(*deployment.list_nodes())
    deployment.delete_reflector_stores()
    output = deployment.run_evpn("restore fabric.tar.gz --config etc/rr-1.yaml", 0)[1]
    deployment.check_equal("addresses in fabric.tar.gz", int(output.split()[1]), VM_COUNT)


run_scenario(check_product)
