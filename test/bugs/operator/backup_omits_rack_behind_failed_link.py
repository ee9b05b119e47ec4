#!/usr/bin/env python3
"""O3: a backup has every address that was durable when it began, or the command exits 2.

Rack 1 has links to leaf-1 in site 0 and to leaf-2 in site 1. Site 1 is cut off, together with the rack, and acknowledges a new VM.
The operator is in site 0, where leaf-1 is heard, but has no working link to the rack. With --control, leaf-1 is cut off too.
"""
import time

from harness.deployment import describe_reflector, run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [1, 3]})
    deployment.inventory["reflectors"] = [describe_reflector(number, site=number // 3) for number in range(1, 5)]
    deployment.inventory["switches"][1]["site"] = 1
    deployment.write_inventory()
    deployment.start_fabric()
    deployment.attach_vm(2, 2)
    deployment.isolate_nodes(["rr-3", "rr-4", "leaf-2", "racks-1"] + ["leaf-1"] * is_control)
    time.sleep(5)
    mac = deployment.attach_vm(1, 1)
    deployment.check_equal("rack of the durable VM on rr-3 and rr-4", [deployment.get_rack(mac, name) for name in ("rr-3", "rr-4")], [1, 1])
    status = deployment.run_evpn("backup --output fabric.tar.gz -i inventory.yaml")[0]
    if status != 0:
        deployment.check_equal("exit status of a refused backup", status, 2)
        return
    deployment.stop_nodes(*deployment.list_nodes())
    deployment.delete_reflector_stores()
    output = deployment.run_evpn("restore fabric.tar.gz --config etc/rr-1.yaml", 0)[1]
    deployment.check_equal("addresses in the backup", int(output.split()[1]), 2)


run_scenario(check_product)
