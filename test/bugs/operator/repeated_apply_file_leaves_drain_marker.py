#!/usr/bin/env python3
"""O12: an operator's drain of a link outlasts 'config apply -i', also if a killed and repeated 'config apply NODE FILE -i' once removed that link.

Every node runs 0e3c786. --control omits the killed command.
"""
import re
import time

from deployment import require_condition, run_scenario
from release import start_mixed_fabric


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]})
    start_mixed_fabric(deployment, deployment.list_nodes())
    deployment.attach_vm(1, 1)
    deployment.write_file("unlinked.yaml", re.sub(r"links:\n(    .*\n)+", "", deployment.read_file("etc/leaf-1.yaml")))
    if not is_control:
        process = deployment.start_evpn("config apply leaf-1 unlinked.yaml -i inventory.yaml")
        require_condition(lambda: "link_drained" in deployment.list_reason_kinds("leaf-1"), "the command drains the link")
        time.sleep(0.1)
        process.kill()
        process.wait()
    for path in "unlinked.yaml", "etc/leaf-1.yaml":
        deployment.run_evpn(f"config apply leaf-1 {path} -i inventory.yaml", 0)
    deployment.wait_until_settled()
    deployment.run_evpn("drain 10.0.0.1 --rack 1 --admin run/leaf-1/admin.sock", 0)
    deployment.run_evpn("config apply -i inventory.yaml", 0)
    deployment.check_equal("the link of leaf-1 is drained", "link_drained" in deployment.list_reason_kinds("leaf-1"), True)


run_scenario(check_product)
