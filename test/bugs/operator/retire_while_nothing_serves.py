#!/usr/bin/env python3
"""O6: 'retire' of a dead machine ends the wait of a reflector for it, and then withdraws the addresses of its rack."""
from harness.deployment import require_condition, run_scenario
from harness.system import wait_until


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [2, 3], 3: [1]}, recovery_timeout="10m")
    deployment.start_fabric()
    macs = {rack: deployment.attach_vm(rack, rack) for rack in (1, 2, 3)}
    deployment.stop_nodes("rr-1", "leaf-1", "racks-1", "racks-3")
    if not is_control:
        deployment.stop_nodes("rr-2")
        deployment.start_nodes("rr-2")
        require_condition(lambda: "source_awaited" in deployment.list_reason_kinds("rr-2"), "rr-2 waits")
        if wait_until(lambda: deployment.get_status("rr-2")["serving"], 3):
            raise RuntimeError("rr-2 serves, expected that it waits for rr-1")
    command = "retire rr-1 leaf-1 racks-1 racks-3 -i inventory.yaml --settle-timeout 15s"
    wait_until(lambda: deployment.run_evpn(command + " --dry-run", is_quiet=True)[0] == 0)
    deployment.check_equal("exit status of retire", deployment.run_evpn(command)[0], 0)
    deployment.check_equal("exit status of 'deploy ready --settled'", deployment.run_evpn("deploy ready --settled -i inventory.yaml --timeout 15s")[0], 0)
    deployment.check_equal("exit status of 'config diff'", deployment.run_evpn("config diff -i inventory.yaml")[0], 0)
    if not deployment.failures:
        deployment.check_equal("racks of the VMs", {rack: deployment.get_rack(mac, "rr-2") for rack, mac in macs.items()}, {1: None, 2: 2, 3: None})


run_scenario(check_product)
