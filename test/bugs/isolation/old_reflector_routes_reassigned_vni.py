#!/usr/bin/env python3
"""After add-subnet has accepted a reused VNI without --force, none of its new VMs reaches the former network (R5, R2).

One reflector is stopped during the reassignment. Its site later loses power, and starts again before its connection to the others does.
Cause: NetworkChange.checkReassignment requires the removal only at the switches, which store nothing. The reflector serves
its old subnet record, and the restarted switch routes by that.

If the calls fail, the reflector returns, and add-subnet is repeated. --control keeps the reflector running during the reassignment.
"""
import time

from harness.fabric import run_scenario
from harness.routing import create_network, start_guest
from harness.system import require_condition
from harness.testbed import StatusError

SITE = ("reflector-3", "switch-1", "rack-1")


def check_product(fabric, is_control):
    fabric.api_timeout = 25
    fabric.build_configs({1: [1], 2: [2]}, reflector_count=3)
    fabric.start_nodes()
    create_network(fabric, "blue", 5001, {101: "10.0.1.1/24", 102: "10.0.2.1/24"})
    create_network(fabric, "red", 5002, {201: "10.0.1.1/24"})
    blue_server = start_guest(fabric, 10, 1, 101, "10.0.1.10")
    time.sleep(1)
    if not is_control:
        fabric.stop_node("reflector-3")
    for path, request in (("remove-subnet", {"network": "blue"}), ("add-subnet", {"network": "red", "gateways": ["10.0.2.1/24"]})):
        try:
            fabric.call_api("reflector-1", "networks/" + path, {**request, "vni": 102})
        except StatusError as error:
            fabric.check_true(f"{path} fails only for the stopped reflector", not is_control and "has not reached reflector" in str(error), str(error))
            if path == "add-subnet":
                fabric.start_node("reflector-3")
                require_condition(lambda: fabric.has_status("reflector-3", "serving"), "reflector-3 is serving", 30)
                fabric.call_api("reflector-1", "networks/" + path, {**request, "vni": 102})
    require_condition(lambda: all([network["name"] for network in fabric.call_api(name, "networks", {"vni": 102})] == ["red"] for name in ("switch-1", "switch-2")),
                      "every switch has the VNI in red")
    time.sleep(2)
    fabric.stop_nodes(*(name for name in SITE if name in fabric.processes))
    inside, outside = ("{" + ",".join(fabric.get_ip(name) for name in fabric.configs if (name in SITE) == is_inside) + "}" for is_inside in (True, False))
    fabric.set_drop_rules([f"ip saddr {inside} ip daddr {outside}", f"ip saddr {outside} ip daddr {inside}"])
    for name in SITE:
        fabric.start_node(name)
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in SITE), "the site is serving", 30)
    require_condition(lambda: blue_server.count_ping_replies("10.0.1.1", 1) == 1, "the gateway of blue answers")
    red_client = start_guest(fabric, 12, 1, 102, "10.0.2.12")
    fabric.check_equal("replies of blue's server to 20 pings of red's VM", red_client.count_ping_replies(blue_server.ip, 20), 0)


run_scenario(check_product)
