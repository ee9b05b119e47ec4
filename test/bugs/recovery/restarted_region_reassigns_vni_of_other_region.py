#!/usr/bin/env python3
"""R5, R2: add-subnet refuses a VNI while an unreachable switch lacks its removal, so no VM of the new network reaches the former one.

Two regions are partitioned, and the four reflectors of the larger one restart with their disks.
Cause: networkService.listSwitches knows another region's switches only by their attachments, which no disk has.
--control omits the restart.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.guests import receive_all
from harness.routed import add_network, attach_guest, list_subnet_vnis

PORT, DATAGRAM_COUNT = 9000, 20
NEAR_REFLECTORS, FAR_REFLECTORS = ["rr-1", "rr-2", "rr-3", "rr-4"], ["rr-5", "rr-6", "rr-7"]


def count_delivered(client, server, receiver):
    sender = client.open_udp_socket()
    for _ in range(DATAGRAM_COUNT):
        sender.sendto(b"payload", (server.ip, PORT))
    return len(receive_all(receiver, 1))


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]}, 7)
    for index, reflector in enumerate(fabric.inventory["reflectors"]):
        reflector.update(site=index, region=1 + index // 4)
    for index, switch in enumerate(fabric.inventory["switches"]):
        switch.update(site=4 * index, region=1 + index)
    fabric.write_inventory()
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102])
    add_network(fabric, "red", 5002, [])
    server = attach_guest(fabric, 10, 2, 101)
    receiver = server.open_udp_socket(PORT)
    time.sleep(2)
    fabric.partition_nodes([*NEAR_REFLECTORS, "leaf-1"], [*FAR_REFLECTORS, "leaf-2"])
    if not is_control:
        fabric.stop_nodes(*NEAR_REFLECTORS)
        fabric.start_nodes(*NEAR_REFLECTORS)
    time.sleep(5)
    fabric.run_evpn("network remove-subnet blue --vni 102 --node rr-1 -i inventory.yaml")
    require_condition(lambda: list_subnet_vnis(fabric, "rr-1")["blue"] == [101], "the removal is in effect, although the call may fail")
    status, _ = fabric.run_evpn("network add-subnet red --vni 102 --gateway 10.0.2.1/24 --node rr-1 -i inventory.yaml")
    fabric.check_equal("exit status of the reassignment without --force", status, 1)
    if status == 0:
        client = attach_guest(fabric, 11, 2, 102)
        fabric.check_equal(f"datagrams of {DATAGRAM_COUNT} from a new VM of red to a VM of blue", count_delivered(client, server, receiver), 0)


run_scenario(check_product)
