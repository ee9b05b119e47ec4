#!/usr/bin/env python3
"""H7: after the upgrade, one skipped switch beside a stopped rack process stops no live migration between upgraded racks."""
import time

from deployment import VNI, require_condition, run_scenario
from release import get_vm_state, install_binary, list_old_nodes, start_installed, start_mixed_fabric, wait_and_check_equal


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [1, 2], 3: [2, 3, 4]})
    start_mixed_fabric(deployment, deployment.list_nodes())
    prepared_mac, other_mac = deployment.attach_vm(1, 1), deployment.attach_vm(1, 2)
    # The machine of leaf-4 is down during the steps 2 and 3.
    deployment.stop_nodes("leaf-4")
    install_binary(deployment, deployment.binary, *deployment.processes)
    deployment.run_evpn("restart --all -i inventory.yaml", 1)
    start_installed(deployment, "leaf-4")
    deployment.wait_until_settled()
    require_condition(lambda: list_old_nodes(deployment) == ["leaf-4"], "only leaf-4 runs the release")
    flags = f"-i inventory.yaml --vni {VNI} --mac"
    deployment.run_evpn(f"vm prepare {flags} {prepared_mac} --rack 1 --to-rack 2", 0)

    if not is_control:
        deployment.stop_nodes("racks-3")
    time.sleep(1)
    deployment.check_equal("exit status of vm prepare", deployment.run_evpn(f"vm prepare {flags} {other_mac} --rack 1 --to-rack 2")[0], 0)
    deployment.run_evpn(f"vm activate {flags} {prepared_mac} --rack 2")
    deployment.run_evpn(f"vm detach {flags} {prepared_mac} --rack 1 --migration", 0)
    wait_and_check_equal(deployment, "state of the activated VM", lambda: get_vm_state(deployment, 2, prepared_mac), "durable", 5)
    deployment.check_equal("its rack at leaf-1", deployment.get_rack(prepared_mac, "leaf-1"), 2)


run_scenario(check_product)
