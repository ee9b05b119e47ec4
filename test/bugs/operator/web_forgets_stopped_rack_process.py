#!/usr/bin/env python3
"""O33, O34: with '--admin DIRECTORY', a stopped node has evpn_up 0 for as long as another expects it.

A rack process exits on SIGTERM, which removes its socket. --control stops a switch in the same way.
"""
import http.client
import re
import signal
import time

from harness.deployment import run_scenario


def list_up_values(name):
    connection = http.client.HTTPConnection("127.0.0.1", 8179, timeout=20)
    connection.request("GET", "/metrics")
    return re.findall(rf'^evpn_up\{{node="{name}"\}} (\d)$', connection.getresponse().read().decode(), re.MULTILINE)


def check_product(deployment, is_control):
    name = "leaf-1" if is_control else "racks-1"
    deployment.build_inventory({1: [1, 2], 2: [1, 2]})
    deployment.start_fabric()
    deployment.start_process("web", [deployment.binary, "web", "--admin", deployment.get_path("run")])
    time.sleep(2)
    deployment.check_equal(f"evpn_up of the running {name}", list_up_values(name), ["1"])
    deployment.stop_nodes(name, signal_number=signal.SIGTERM)
    time.sleep(3)
    deployment.check_equal(f"evpn_up of the stopped {name}", list_up_values(name), ["0"])


run_scenario(check_product)
