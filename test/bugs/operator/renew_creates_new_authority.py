#!/usr/bin/env python3
"""'cert --renew' fails in a directory without an authority, because no node would accept the certificates of a new one."""
import os

from harness.deployment import run_scenario


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1]})
    deployment.install_nodes()
    status = deployment.run_evpn(f"cert --dir {'pki' if is_control else 'other'} -i inventory.yaml --renew")[0]
    deployment.check_equal("exit status of cert", status, 0 if is_control else 2)
    deployment.check_equal("another authority exists", os.path.exists(deployment.get_path("other", "ca.crt")), False)


run_scenario(check_product)
