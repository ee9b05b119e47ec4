#!/usr/bin/env python3
"""O33, O34: 'evpn web' reports no working node as down, so EVPNNodeDown does not fire in a healthy fabric.

Four of ten nodes are in a region at a round trip of 220 ms from the others and from 'evpn web'. With --control it is 100 ms.
"""
import http.client
import re
import time

from harness import delay
from harness.deployment import run_scenario
from harness.system import run_command

DISTANT_NAMES, OPERATOR_IP = ["rr-3", "leaf-3", "leaf-4", "racks-3"], "127.0.0.1"


def list_silent_nodes():
    connection = http.client.HTTPConnection(OPERATOR_IP, 8179, timeout=20)
    connection.request("GET", "/metrics")
    return re.findall(r'^evpn_up\{node="(.+)"\} 0$', connection.getresponse().read().decode(), re.MULTILINE)


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [1, 2], 3: [3, 4]}, reflector_count=3)
    for entry in deployment.inventory["reflectors"] + deployment.inventory["switches"]:
        entry["site"] = entry["region"] = 2 if entry["name"] in DISTANT_NAMES else 1
    deployment.write_inventory()
    # delay_between_sites resolves the names of harness.fabric.
    delay.get_ip = lambda name: OPERATOR_IP if name == "operator" else deployment.get_host(name)
    near_names = [name for name in deployment.list_nodes() if name not in DISTANT_NAMES]
    delay.delay_between_sites([["operator", *near_names], DISTANT_NAMES], 0.1 if is_control else 0.22)
    run_command(f"ip route replace local 127.0.0.0/8 dev lo src {OPERATOR_IP} table local")
    deployment.start_fabric()
    deployment.start_process("web", [deployment.binary, "web", "-i", deployment.get_path("inventory.yaml"),
                                     "--certificate", deployment.get_path("pki", "operator-alice.pem")])
    results = []
    for _ in range(8):
        time.sleep(2)
        results.append(list_silent_nodes())
    deployment.wait_until_settled()
    deployment.check_true("some scrape has evpn_up 1 for every node", [] in results, f"nodes with 0 in the last scrape: {results[-1]}")


run_scenario(check_product)
