#!/usr/bin/env python3
"""S2: a restarted switch must not import a VNI that is outside the segments of its only link."""

import time

from harness.deployment import require_condition, run_scenario


def run_checks(deployment, is_control):
    deployment.build_inventory({1: [1], 2: [2]}, 1, segment_hold_down="1s")
    deployment.start_fabric()
    if not is_control:
        deployment.attach_vm(1, 1)
    deployment.inventory["rack_processes"][0]["racks"][0]["segments"] = [200]
    deployment.write_inventory()
    deployment.install_nodes("leaf-1")
    deployment.stop_nodes("leaf-1")
    deployment.start_nodes("leaf-1")
    require_condition(lambda: deployment.get_status("leaf-1").get("serving"), "leaf-1 serves")
    time.sleep(4)
    mac = deployment.attach_vm(2, 2)
    time.sleep(1)
    deployment.check_equal("rack of a new address of VNI 100 at leaf-1", deployment.get_rack(mac, "leaf-1"), None)
    try:
        deployment.attach_vm(1, 3, False)
    except RuntimeError as error:
        print("attach in VNI 100:", error)


run_scenario(run_checks)
