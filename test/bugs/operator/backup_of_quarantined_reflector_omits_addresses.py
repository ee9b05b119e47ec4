#!/usr/bin/env python3
"""`evpn backup` of a reflector with a quarantined tenant segment is refused, or holds every durable address.

The script writes the crashes.json of two crashes. --control leaves out that file.
"""
import json
import re

from harness.deployment import require_condition, run_scenario
from harness.testbed import VNI


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1]}, reflector_count=3)
    fabric.start_fabric()
    fabric.attach_vm(1, 1)
    fabric.stop_nodes("rr-1")
    if not is_control:
        crashes = [{"peer": peer, "vni": VNI, "mac": "02:00:00:00:00:63"} for peer in ("10.0.0.1", "10.255.0.2", "10.255.0.3")]
        fabric.write_file("state/rr-1/crashes.json", json.dumps(crashes))
    fabric.start_nodes("rr-1")
    require_condition(lambda: fabric.get_status("rr-1").get("serving"), "rr-1 serves")
    fabric.attach_vm(1, 2)
    if fabric.run_evpn("backup rr-1 --output backup.tar.gz -i inventory.yaml")[0] != 0:
        fabric.check_true("only a quarantined reflector refuses", not is_control)
        return
    fabric.stop_nodes(*fabric.list_nodes())
    fabric.delete_reflector_stores()
    output = fabric.run_evpn("restore backup.tar.gz --config etc/rr-1.yaml", 0)[1]
    fabric.check_equal("addresses in the backup", int(re.search(r"Restored (\d+)", output).group(1)), 2)


run_scenario(check_product)
