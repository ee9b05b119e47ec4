#!/usr/bin/env python3
"""A subnet is changed after a backup, and the whole fabric restarts from that backup. A successful `add-subnet` then makes it routed.

The rack processes keep their stores, which have the later version of the subnet. --control leaves out the change.
"""
from harness.deployment import run_scenario
from harness.routed import add_network, attach_guest
from harness.system import wait_until

ADD_SUBNET = "network add-subnet blue --vni 102 --gateway 10.0.2.1/24 -i inventory.yaml"


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102])
    client, server = attach_guest(fabric, 10, 1, 101), attach_guest(fabric, 11, 2, 102)
    fabric.run_evpn("backup --output backup.tar.gz -i inventory.yaml", 0)
    if not is_control:
        fabric.run_evpn("network remove-subnet blue --vni 102 -i inventory.yaml", 0)
    # The rack process learns and stores the change during this ping.
    client.count_ping_replies(server.ip, 10)
    fabric.stop_nodes(*fabric.list_nodes())
    fabric.delete_reflector_stores()
    fabric.run_evpn("restore backup.tar.gz --config etc/rr-1.yaml", 0)
    fabric.start_nodes(*fabric.list_nodes())
    fabric.wait_until_settled()
    fabric.run_evpn("network list -i inventory.yaml", 0)
    fabric.run_evpn(ADD_SUBNET, 0)
    fabric.check_true("the subnet is routed after add-subnet", wait_until(lambda: client.count_ping_replies(server.ip, 2) == 2, 8))


run_scenario(check_product)
