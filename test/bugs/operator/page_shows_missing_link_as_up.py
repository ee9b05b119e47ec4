#!/usr/bin/env python3
"""O33, O34: a rack whose switches are dead stays down when the inventory gains a link that no switch has yet.

--control leaves the inventory unchanged.
"""
import contextlib
import json
import time
import urllib.request

from harness.deployment import require_condition, run_scenario


def fetch_page(path):
    """Return an empty string if the server does not answer."""
    with contextlib.suppress(OSError), urllib.request.urlopen("http://127.0.0.1:8179" + path) as response:
        return response.read().decode()
    return ""


def get_rack_element():
    return next(element for element in json.loads(fetch_page("/api/overview"))["elements"] if element["name"] == "rack 1")


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]})
    deployment.start_fabric()
    server = deployment.start_evpn("web -i inventory.yaml")
    deployment.cleanups.callback(server.kill)
    require_condition(lambda: fetch_page("/api/overview"), "evpn web answers")
    deployment.stop_nodes("leaf-1", "leaf-2")
    require_condition(lambda: get_rack_element()["state"] == "down", "rack 1 is down")
    if not is_control:
        deployment.inventory["rack_processes"][0]["racks"][0]["switches"].append("leaf-3")
        deployment.write_inventory()
    # The dead switches make the command refuse.
    deployment.run_evpn("config apply -i inventory.yaml", 1)
    time.sleep(3)
    print(get_rack_element())
    deployment.check_equal("racks-1 reports rack_unattached", "rack_unattached" in deployment.list_reason_kinds("racks-1"), True)
    deployment.check_equal("state of rack 1", get_rack_element()["state"], "down")
    deployment.check_equal("evpn_racks counts one rack as down", 'evpn_racks{state="down"} 1' in fetch_page("/metrics"), True)


run_scenario(check_product)
