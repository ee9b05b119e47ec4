#!/usr/bin/env python3
"""After a late restore, a subnet that 'network list' shows without a conflict is routed (R4, C32).

In the backup, VNI 102 has moved from blue to red. The fabric, which has lost those calls, deletes blue before that restore.
Cause: Table.getSubnetVersion counts blue's tombstone only while blue's subnet record is live, so the merge lowers the VNI's version.
The rack keeps its higher version without a network, and Router.compareSubnet stops routing the VNI for good.

--control does not delete blue.
"""
import time

from harness.fabric import run_scenario
from harness.rival_backup import record_rival_calls, restore_rival_calls
from harness.routing import create_network, start_guest
from harness.system import require_condition, wait_until


def check_product(fabric, is_control):
    fabric.api_timeout = 25
    fabric.build_configs({1: [1], 2: [2]}, reflector_count=2)
    fabric.start_nodes()
    create_network(fabric, "blue", 5001, {102: "10.0.2.1/24"})
    create_network(fabric, "red", 5002, {201: "10.0.1.1/24"})
    with record_rival_calls(fabric):
        fabric.call_api("reflector-1", "networks/remove-subnet", {"network": "blue", "vni": 102})
        fabric.call_api("reflector-1", "networks/add-subnet", {"network": "red", "vni": 102, "gateways": ["10.0.2.1/24"]})
    client, server = start_guest(fabric, 11, 1, 201, "10.0.1.11"), start_guest(fabric, 12, 2, 102, "10.0.2.12")
    if not is_control:
        fabric.call_api("reflector-2", "networks/delete", {"network": "blue"})
    time.sleep(1)
    restore_rival_calls(fabric, "reflector-1")
    require_condition(lambda: [network["name"] for network in fabric.call_api("switch-2", "networks", {"vni": 102})] == ["red"], "red alone has the VNI", 20)
    wait_until(lambda: client.count_ping_replies(server.ip, 1) == 1, 20)
    fabric.check_equal("replies to 10 routed pings", client.count_ping_replies(server.ip), 10)


run_scenario(check_product)
