#!/usr/bin/env python3
"""S9: the first connection after an authority is removed from the ca file must be verified with the new file."""

import time

from harness.deployment import run_scenario
from harness.system import wait_until


def run_checks(deployment, is_control):
    deployment.build_inventory({1: [1]}, 1)
    deployment.install_nodes(*deployment.list_nodes())
    deployment.run_evpn("cert --dir old --switch 10.0.0.1", 0, True)
    current_authority = deployment.read_file("pki/ca.crt")
    for name in ("pki/ca.crt", "pki/rr-ca.crt"):
        deployment.write_file(name, current_authority + deployment.read_file("old/ca.crt"))
    deployment.write_file("etc/rr-1.yaml", deployment.read_file("etc/rr-1.yaml").replace("ca.crt", "rr-ca.crt"))
    deployment.write_file("pki/switch-10.0.0.1.pem", deployment.read_file("old/switch-10.0.0.1.pem"))
    deployment.start_nodes(*deployment.list_nodes())
    deployment.wait_until_settled()
    deployment.stop_nodes("leaf-1")
    deployment.write_file("pki/rr-ca.crt", current_authority)
    if is_control:
        deployment.get_status("rr-1")
    time.sleep(3)
    deployment.start_nodes("leaf-1")
    is_serving = bool(wait_until(lambda: deployment.get_status("leaf-1").get("serving"), 6))
    deployment.check_equal("leaf-1 has a session with a certificate of the removed authority", is_serving, False)
    if is_serving:
        print("durable address through that session:", deployment.attach_vm(1, 1))


run_scenario(run_checks)
