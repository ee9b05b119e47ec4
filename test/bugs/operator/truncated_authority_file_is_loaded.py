#!/usr/bin/env python3
"""S9: a ca file that is truncated in its second certificate must not replace a valid one."""

from harness.deployment import run_scenario
from harness.system import wait_until


def run_checks(deployment, is_control):
    deployment.build_inventory({1: [1]}, 1)
    deployment.install_nodes(*deployment.list_nodes())
    deployment.run_evpn("cert --dir next --switch 10.0.0.1", 0, True)
    bundle = deployment.read_file("pki/ca.crt") + deployment.read_file("next/ca.crt")
    deployment.write_file("pki/ca.crt", bundle)
    deployment.write_file("pki/rr-ca.crt", bundle)
    deployment.write_file("etc/rr-1.yaml", deployment.read_file("etc/rr-1.yaml").replace("ca.crt", "rr-ca.crt"))
    deployment.write_file("pki/switch-10.0.0.1.pem", deployment.read_file("next/switch-10.0.0.1.pem"))
    deployment.start_nodes(*deployment.list_nodes())
    deployment.wait_until_settled()
    deployment.write_file("pki/rr-ca.crt", bundle if is_control else bundle[:-200])
    status = deployment.get_status("rr-1")["certificate"]
    deployment.check_equal(f"reload_error is set in {status}", "reload_error" in status, not is_control)
    deployment.stop_nodes("leaf-1")
    deployment.start_nodes("leaf-1")
    deployment.check_true("leaf-1 reconnects in 10 s", wait_until(lambda: deployment.get_status("leaf-1").get("settled"), 10), deployment.read_file("rr-1.log")[-250:])


run_scenario(run_checks)
