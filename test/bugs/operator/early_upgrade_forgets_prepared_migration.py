#!/usr/bin/env python3
"""'VMs may move meanwhile': 'vm pause' works although the source crashed and started with the new binary after 'vm prepare'."""
from deployment import VNI, require_condition, run_scenario
from release import install_binary, start_installed, start_mixed_fabric, wait_and_check_equal


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [1, 2]})
    start_mixed_fabric(deployment, [] if is_control else ["racks-1"])
    mac = deployment.attach_vm(1, 1)
    flags = f"-i inventory.yaml --vni {VNI} --mac {mac}"
    deployment.run_evpn(f"vm prepare {flags} --rack 1 --to-rack 2", 0)
    install_binary(deployment, deployment.binary, "racks-1")
    deployment.stop_nodes("racks-1")
    start_installed(deployment, "racks-1")
    require_condition(lambda: deployment.get_status("racks-1").get("serving"), "racks-1 serves")
    status = deployment.run_evpn(f"vm pause {flags} --rack 1")[0]
    deployment.check_equal("exit status of pause", status, 0)
    if status != 0:
        # The repair of docs/operations.md must work.
        deployment.run_evpn(f"vm prepare {flags} --rack 1 --to-rack 2", 0)
        deployment.run_evpn(f"vm pause {flags} --rack 1", 0)
    deployment.run_evpn(f"vm activate {flags} --rack 2", 0)
    wait_and_check_equal(deployment, "rack of the VM", lambda: deployment.get_rack(mac), 2)


run_scenario(check_product)
