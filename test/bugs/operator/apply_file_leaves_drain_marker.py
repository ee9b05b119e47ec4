#!/usr/bin/env python3
"""O12: an operator's drain of a link outlasts 'config apply -i', also if 'config apply NODE FILE -i' once removed that link.

Every node runs 0e3c786. The link is removed and added again, and both commands succeed. --control leaves them out.
"""
import re

from deployment import run_scenario
from release import start_mixed_fabric


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]})
    start_mixed_fabric(deployment, deployment.list_nodes())
    deployment.attach_vm(1, 1)
    if not is_control:
        deployment.write_file("unlinked.yaml", re.sub(r"links:\n(    .*\n)+", "", deployment.read_file("etc/leaf-1.yaml")))
        for path in "unlinked.yaml", "etc/leaf-1.yaml":
            deployment.run_evpn(f"config apply leaf-1 {path} -i inventory.yaml", 0)
        deployment.wait_until_settled()
    deployment.run_evpn("drain 10.0.0.1 --rack 1 --admin run/leaf-1/admin.sock", 0)
    deployment.run_evpn("config apply -i inventory.yaml", 0)
    deployment.check_equal("the link of leaf-1 is drained", "link_drained" in deployment.list_reason_kinds("leaf-1"), True)


run_scenario(check_product)
