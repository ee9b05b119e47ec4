#!/usr/bin/env python3
"""O34: "A node that is down does not make its peers degraded" (docs/operations.md: Monitor).

One of two rack processes is killed. --control kills a switch.
"""
import http.client
import json
import time

from harness.deployment import run_scenario


def check_product(deployment, is_control):
    dead_name = "leaf-1" if is_control else "racks-1"
    deployment.build_inventory({1: [1, 2], 2: [1, 2]})
    deployment.start_fabric()
    deployment.start_process("web", [deployment.binary, "web", "-i", deployment.get_path("inventory.yaml"),
                                     "--certificate", deployment.get_path("pki", "operator-alice.pem")])
    deployment.stop_nodes(dead_name)
    time.sleep(5)
    connection = http.client.HTTPConnection("127.0.0.1", 8179, timeout=20)
    connection.request("GET", "/api/overview")
    elements = json.load(connection.getresponse())["elements"]
    states = {element["name"]: element["state"] for element in elements if element["kind"] != "rack" and element["state"] != "up"}
    deployment.check_equal("nodes that are not up", states, {dead_name: "down"})


run_scenario(check_product)
