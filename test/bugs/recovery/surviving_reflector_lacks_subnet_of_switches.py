#!/usr/bin/env python3
"""R3, C32: an acknowledged subnet outlasts the loss of a reflector while the switches have it, as an address does.

rr-1 accepts add-subnet and a VM while it lacks the mesh, if necessary without the quorum, and then fails. Both switches have the subnet, and a session with rr-2 throughout.
Cause: vrfsync.Peer compares tables only at the start of a session, and networkService.receiveRecords takes a switch's copies only then.
--control heals the mesh before rr-1 fails.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.quorum import override_quorum
from harness.routed import add_network, attach_guest, list_subnet_vnis
from harness.system import run_command

PING_COUNT = 10


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1, 2], 2: [1, 2]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101])
    server = attach_guest(fabric, 10, 1, 101)
    fabric.partition_nodes(["rr-1"], ["rr-2"])
    time.sleep(5)
    add_subnet = "network add-subnet blue --vni 102 --gateway 10.0.2.1/24 --node rr-1 -i inventory.yaml"
    if fabric.run_evpn(add_subnet)[0] != 0:
        with override_quorum(fabric, "rr-1"):
            fabric.run_evpn(add_subnet, 0)
    client = attach_guest(fabric, 11, 2, 102)
    require_condition(lambda: client.count_ping_replies(server.ip, 3) == 3, "the new subnet is routed")
    if not is_control:
        fabric.stop_nodes("rr-1")
    run_command("nft delete table ip partition")
    if is_control:
        time.sleep(5)
        fabric.stop_nodes("rr-1")
    time.sleep(8)
    fabric.check_equal("rack of the new VM at rr-2", fabric.get_rack(client.mac, "rr-2", 102), 2)
    fabric.check_equal("subnets at rr-2", list_subnet_vnis(fabric, "rr-2"), {"blue": [101, 102]})
    for name in fabric.list_nodes("switches"):
        fabric.stop_nodes(name)
        fabric.start_nodes(name)
        time.sleep(8)
    fabric.check_equal(f"replies of {PING_COUNT} after a restart of one switch at a time", client.count_ping_replies(server.ip, PING_COUNT), PING_COUNT)


run_scenario(check_product)
