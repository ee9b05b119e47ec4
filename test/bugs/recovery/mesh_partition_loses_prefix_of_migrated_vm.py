#!/usr/bin/env python3
"""R9, B3: a prefix follows a migration to every switch that is reachable from the new location, as the VM's address does.

The VM migrates just as rr-1 loses the mesh. Its switch also has rr-2, which the client's switch has too.
Cause: feeds.Set.SendNetworkRecords sends a declaration only to the active feed. Once that has returned it, the switch's
digests equal the rack's, and no other reflector gets a copy.
--control migrates 2 s after the start of the partition.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.routed import add_network, attach_guest

PREFIX, SERVICE_IP, PING_COUNT = "172.16.0.0/24", "172.16.0.1", 10


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1, 2], 2: [1, 2], 3: [3, 4]}, 3)
    for index, reflector in enumerate(fabric.inventory["reflectors"]):
        reflector["site"] = index
    for switch in fabric.inventory["switches"][:2]:
        switch.update(site=0, reflectors=["rr-1", "rr-2"])
    for switch in fabric.inventory["switches"][2:]:
        switch.update(site=2, reflectors=["rr-3", "rr-2"])
    fabric.write_inventory()
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102])
    client, server = attach_guest(fabric, 10, 3, 101), attach_guest(fabric, 11, 1, 102, "server", prefixes=[PREFIX])
    server.run_command(f"ip address add {SERVICE_IP}/32 dev lo")
    time.sleep(4)
    require_condition(lambda: client.count_ping_replies(SERVICE_IP, 3) == 3, "the prefix is routed before the migration")
    fabric.partition_nodes(["rr-1"], ["rr-2", "rr-3"])
    if is_control:
        time.sleep(2)
    fabric.migrate_vm(server.mac, 1, 2, 102)
    time.sleep(8)
    require_condition(lambda: client.count_ping_replies(server.ip, 3) == 3, "the VM's own IP is routed after the migration")
    fabric.check_equal("racks of the prefix at leaf-3", [route["rack"] for route in fabric.call_api("leaf-3", "routes", {"type": "vm"}) or []], [2])
    fabric.check_equal(f"replies of {PING_COUNT} from the prefix, 8 s after the migration", client.count_ping_replies(SERVICE_IP, PING_COUNT), PING_COUNT)


run_scenario(check_product)
