#!/usr/bin/env python3
"""O6, R14: after the retirement of the only gateway, 'show routes' lists none of the routes that it has imported.

--control removes the gateway's settings with 'config apply -i' and a restart, while that reflector still runs.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.frames import pack_hex, pack_ip
from harness.routed import add_network
from harness.speaker import Speaker, describe_vtep, encode_route
from harness.system import wait_until

L3_VNI, NETWORK_IP = 5001, "198.51.100.0"
ROUTER_MAC_COMMUNITY = pack_hex("0603020000000001")


def check_product(deployment, is_control):
    def is_route_listed():
        return NETWORK_IP in deployment.run_evpn("show routes --network blue --node rr-2 -i inventory.yaml", 0, True)[1]

    deployment.build_inventory({1: [1, 2]}, reflector_count=3, address_timeout="3s",
                               allow=["127.0.3.0/24"], gateway={"segments": [L3_VNI], "vteps": [describe_vtep(1)]})
    inventory = deployment.inventory
    inventory["reflectors"][0]["speakers"] = True
    deployment.write_inventory()
    deployment.start_fabric()
    add_network(deployment, "blue", L3_VNI, [101])
    route = encode_route(5, "192.0.2.1", bytes(14) + bytes([24]) + pack_ip(NETWORK_IP) + bytes(4) + L3_VNI.to_bytes(3, "big"))
    Speaker(1, address=deployment.get_host("rr-1")).advertise_routes(route, communities=ROUTER_MAC_COMMUNITY, route_target=L3_VNI)
    require_condition(is_route_listed, "the route is imported")

    del inventory["allow"], inventory["gateway"], inventory["reflectors"][0]["speakers"]
    deployment.write_inventory()
    if is_control:
        deployment.run_evpn("config apply -i inventory.yaml", 1)
        time.sleep(3)
        deployment.run_evpn("restart rr-1 -i inventory.yaml", 0)
    else:
        deployment.stop_nodes("rr-1")
        time.sleep(2)
        deployment.run_evpn("retire rr-1 -i inventory.yaml", 0)
    deployment.check_true("the route is gone within 40 s", wait_until(lambda: not is_route_listed(), 40, 1), NETWORK_IP)


run_scenario(check_product)
