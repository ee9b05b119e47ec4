#!/usr/bin/env python3
"""O8: 'config apply -i' connects a replacement reflector, also if it replaces the only one."""
from harness.deployment import describe_reflector, require_condition, run_scenario
from harness.system import wait_until


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]}, reflector_count=2 if is_control else 1)
    deployment.start_fabric()
    mac = deployment.attach_vm(1, 1)
    deployment.stop_nodes("rr-1")
    deployment.inventory["reflectors"][0] = describe_reflector(3)
    deployment.write_inventory()
    deployment.install_nodes("rr-3")
    deployment.start_nodes("rr-3")
    require_condition(lambda: deployment.get_status("rr-3"), "rr-3 answers")
    wait_until(lambda: deployment.get_status("rr-3")["serving"], 8)
    deployment.check_equal("exit status of apply", deployment.run_evpn("config apply -i inventory.yaml --settle-timeout 15s")[0], 0)
    wait_until(lambda: deployment.get_rack(mac, "rr-3"), 10)
    deployment.check_equal("rack of the VM on the replacement", deployment.get_rack(mac, "rr-3"), 1)


run_scenario(check_product)
