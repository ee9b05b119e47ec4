#!/usr/bin/env python3
"""O5: the backup of an unnamed fabric can be restored on machines with new addresses, at least by the advice in the refusal."""
import os
import re

from harness.deployment import run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]}, **({"fabric": "production"} if is_control else {}))
    deployment.start_fabric()
    deployment.attach_vm(1, 1)
    deployment.run_evpn("backup --output fabric.tar.gz -i inventory.yaml", 0)
    deployment.stop_nodes(*deployment.list_nodes())
    deployment.delete_reflector_stores()
    deployment.write_file("inventory.yaml", deployment.read_file("inventory.yaml").replace("127.0.", "127.1."))
    deployment.install_nodes(*deployment.list_nodes())
    output = deployment.run_evpn("restore fabric.tar.gz --config etc/rr-1.yaml")[1]
    absent_paths = [path for path in re.findall(r"delete (/\S+)", output) if not os.path.exists(path)]
    deployment.check_equal("absent files that the refusal asks to delete", absent_paths, [])


run_scenario(check_product)
