#!/usr/bin/env python3
"""C30, C31, O20: a reflector that crashes while 'config apply -i' moves a link serves again, and so does a restarted switch."""
from harness.deployment import run_scenario
from harness.system import wait_until


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    deployment.start_fabric()
    deployment.attach_vm(1, 1)
    deployment.inventory["rack_processes"][0]["racks"][0]["switches"] = ["leaf-1", "leaf-3"]
    deployment.write_inventory()
    process = deployment.start_evpn("config apply -i inventory.yaml --settle-timeout 5s")
    for line in process.stdout:
        print(line, end="")
        if line.startswith("leaf-3:") and not is_control and "rr-1" in deployment.processes:
            deployment.stop_nodes("rr-1")
    process.wait()
    if "rr-1" in deployment.processes:
        deployment.stop_nodes("rr-1")
    deployment.start_nodes("rr-1")
    is_serving = wait_until(lambda: deployment.get_status("rr-1").get("serving"), 15)
    deployment.check_true("rr-1 serves within 15 s of its restart", is_serving, deployment.list_reason_kinds("rr-1"))

    deployment.stop_nodes("leaf-5")
    deployment.start_nodes("leaf-5")
    is_serving = wait_until(lambda: deployment.get_status("leaf-5").get("serving"), 15)
    deployment.check_true("leaf-5 serves within 15 s of its restart", is_serving, deployment.list_reason_kinds("leaf-5"))


run_scenario(check_product)
