#!/usr/bin/env python3
"""A VM that migrates into a cut-off rack after its VNI has changed networks does not reach the former network.

Rack 1 has no VM of the VNI at the change, and its only switch misses it. --control leaves out the partition.
"""
from harness.deployment import require_condition, run_scenario
from harness.guests import receive_all
from harness.routed import add_network, attach_guest
from harness.system import run_command

PORT, DATAGRAM_COUNT = 9000, 20
REASSIGNMENT = "network add-subnet red --vni 102 --gateway 10.0.2.1/24 --node rr-1 -i inventory.yaml"


def check_product(fabric, is_control):
    def count_delivered():
        socket = migrant.open_udp_socket()
        for _ in range(DATAGRAM_COUNT):
            socket.sendto(b"payload", (server.ip, PORT))
        return len(receive_all(receiver, 0.5))

    def list_subnet_vnis():
        return [subnet["vni"] for network in fabric.call_api("rr-1", "networks", {"network": "red"}) for subnet in network.get("subnets") or []]

    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102])
    add_network(fabric, "red", 5002, [])
    server, migrant = attach_guest(fabric, 10, 1, 101), attach_guest(fabric, 11, 2, 102, "migrant")
    receiver = server.open_udp_socket(PORT)
    require_condition(lambda: count_delivered() == DATAGRAM_COUNT, "the VM reaches blue before the reassignment")
    require_condition(lambda: fabric.get_rack(migrant.mac, "leaf-1", 102) == 2, "leaf-1 has the record of the VM")
    if not is_control:
        fabric.partition_nodes(["leaf-1"], ["rr-1", "rr-2"])
    fabric.run_evpn("network remove-subnet blue --vni 102 --force --node rr-1 -i inventory.yaml", 0)
    fabric.run_evpn(REASSIGNMENT)
    fabric.call_api("racks-2", "vm/detach", {"rack": 2, "vni": 102, "mac": migrant.mac, "migration": True})
    fabric.call_api("racks-1", "vm/attach", {"rack": 1, "vni": 102, "mac": migrant.mac, "ip": migrant.ip, "managed": True, "interface": "migrant"})
    is_reassigned, delivered_count = list_subnet_vnis() == [102], sum(count_delivered() for _ in range(3))
    fabric.check_equal("datagrams from a VM of red to blue", delivered_count if is_reassigned else 0, 0)

    run_command("nft flush ruleset")
    fabric.wait_until_settled()
    fabric.run_evpn(REASSIGNMENT, 0)
    fabric.check_equal("datagrams to blue after the heal and the reassignment", count_delivered(), 0)


run_scenario(check_product)
