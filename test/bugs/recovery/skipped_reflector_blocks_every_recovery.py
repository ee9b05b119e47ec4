#!/usr/bin/env python3
"""C31, B3, O19: a reflector that missed a new link while it was down must not keep other nodes from recovering."""
import time

from harness.deployment import run_scenario
from harness.system import wait_until


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    deployment.start_fabric()
    mac = deployment.attach_vm(2, 1)
    deployment.stop_nodes("rr-1")
    if not is_control:
        deployment.inventory["rack_processes"][1]["racks"][0]["switches"].append("leaf-1")
    deployment.inventory["address_timeout"] = "200s"
    deployment.write_inventory()
    deployment.run_evpn("config apply -i inventory.yaml --skip-unreachable")
    deployment.start_nodes("rr-1")
    time.sleep(4)

    # The change concerns neither leaf-5 nor its rack.
    deployment.stop_nodes("leaf-5")
    deployment.start_nodes("leaf-5")
    is_serving = wait_until(lambda: deployment.get_status("leaf-5").get("serving"), 15)
    deployment.check_true("leaf-5 serves within 15 s of its restart", is_serving, deployment.list_reason_kinds("leaf-5"))

    deployment.stop_nodes("rr-2")
    deployment.start_nodes("rr-2")
    is_serving = wait_until(lambda: deployment.get_status("rr-2").get("serving"), 15)
    deployment.check_true("rr-2 serves within 15 s of its restart", is_serving, deployment.list_reason_kinds("rr-2"))
    deployment.migrate_vm(mac, 2, 3)
    wait_until(lambda: deployment.get_rack(mac, "leaf-6") == 3, 5)
    deployment.check_equal("rack of the VM on its new switch leaf-6, 5 s after its move", deployment.get_rack(mac, "leaf-6"), 3)
    deployment.check_equal("exit status of the second apply", deployment.run_evpn("config apply -i inventory.yaml --settle-timeout 10s")[0], 0)


run_scenario(check_product)
