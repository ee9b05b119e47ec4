#!/usr/bin/env python3
"""S1: no frame of a detached VM is routed in the network that gets its VNI a second later.

A bridged tenant sends to the gateway's MAC. The underlay delays the data on the rack's link, while the VM is detached and
its VNI becomes a subnet of blue.

Cause: only a multicast had a send time. --control delays nothing.
"""
import time

from harness.delay import delay_packets
from harness.deployment import run_scenario
from harness.guests import receive_all
from harness.routed import add_network, attach_guest

PAYLOAD, DELAY_SECONDS = b"data of the former tenant", 4


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101])
    server, former_guest = attach_guest(fabric, 11, 2, 101), attach_guest(fabric, 12, 1, 102)
    former_guest.run_command("ip neighbor replace 10.0.2.1 lladdr be:00:00:00:00:01 dev eth0")
    if not is_control:
        delay_packets([f"from {fabric.get_host('racks-1')} to {fabric.get_host('leaf-1')} ipproto udp dport 1800"], DELAY_SECONDS)
    sender, receiver = former_guest.open_udp_socket(), server.open_udp_socket(9000)
    for _ in range(20):
        sender.sendto(PAYLOAD, (server.ip, 9000))
    time.sleep(0.05)
    fabric.detach_vm(1, former_guest.mac, 102)
    time.sleep(1)
    fabric.run_evpn("network add-subnet blue --vni 102 --gateway 10.0.2.1/24 -i inventory.yaml", 0, True)
    fabric.check_equal("datagrams of the former tenant", len(receive_all(receiver, DELAY_SECONDS + 1)), 0)


run_scenario(check_product)
