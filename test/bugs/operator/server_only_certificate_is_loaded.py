#!/usr/bin/env python3
"""S9: a certificate without client authentication must not replace a valid one. Needs openssl."""

import os
import time

from harness.deployment import run_scenario
from harness.system import run_command, wait_until


def run_checks(deployment, is_control):
    deployment.build_inventory({1: [1]}, 1)
    deployment.start_fabric()
    usages = "serverAuth,clientAuth" if is_control else "serverAuth"
    deployment.write_file("extensions", f"subjectAltName=DNS:node.evpn.invalid\nextendedKeyUsage={usages}\n")
    os.chdir(deployment.directory)
    run_command("openssl req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout new.key -out new.csr -subj /CN=10.0.0.1/OU=switch")
    run_command("openssl x509 -req -in new.csr -CA pki/ca.crt -CAkey pki/ca.key -set_serial 7 -days 30 -extfile extensions -out new.crt")
    deployment.write_file("pki/switch-10.0.0.1.pem", deployment.read_file("new.crt") + deployment.read_file("new.key"))
    status = deployment.get_status("leaf-1")["certificate"]
    deployment.check_equal(f"reload_error is set in {status}", "reload_error" in status, not is_control)
    deployment.stop_nodes("rr-1")
    time.sleep(1)
    deployment.start_nodes("rr-1")
    deployment.check_true("leaf-1 reconnects in 10 s", wait_until(lambda: deployment.get_status("leaf-1")["settled"], 10), deployment.read_file("rr-1.log")[-200:])


run_scenario(run_checks)
