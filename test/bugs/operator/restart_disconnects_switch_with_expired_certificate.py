#!/usr/bin/env python3
"""'restart --all' ends no session of a switch whose certificate has expired, and which could not open another."""
import time

from harness.deployment import run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]})
    deployment.install_nodes(*deployment.list_nodes())
    deployment.run_evpn(f"cert --dir pki --switch 10.0.0.1 --validity {'1h' if is_control else '12s'}", 0)
    expiry_time = time.monotonic() + 13
    deployment.start_nodes(*deployment.list_nodes())
    deployment.wait_until_settled()
    time.sleep(max(0, expiry_time - time.monotonic()))
    command = "restart --all -i inventory.yaml --settle-timeout 15s"
    status = deployment.run_evpn(command)[0]
    deployment.check_equal("sessions of leaf-1", [peer["state"] for peer in deployment.call_api("leaf-1", "peers")], ["synchronized"] * 2)
    deployment.check_equal("exit status of restart", status, 0 if is_control else 1)
    deployment.run_evpn("cert --dir pki --switch 10.0.0.1", 0)
    deployment.check_equal("exit status of restart after the renewal", deployment.run_evpn(command)[0], 0)


run_scenario(check_product)
