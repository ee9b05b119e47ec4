#!/usr/bin/env python3
"""P5, B5, R7: a declared IP stays with its VM while that answers, also if the VM's switch has no reflector.

Another guest of the subnet has the IP on its loopback, and never uses or announces it. When the owner's switch loses its
reflectors, every routed packet for the IP goes to that guest until the heal, although the owner's link and tunnels work.
Cause: Router.resolveHost (internal/edge/irb/answers.go) searches for each IP of a rack that no reflector hears. The other guest
answers the probe, findPrevailingOwner yields because it cannot probe that rack, and the cut-off switch cannot advertise a reclaim.

--control cuts no switch off.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.guests import receive_all
from harness.routed_guests import attach_port, create_guest, start_routed_fabric


def check_product(fabric, is_control):
    start_routed_fabric(fabric, {1: [1], 2: [2], 3: [3]})
    client, owner, rival = create_guest(fabric, 11, 101), create_guest(fabric, 12, 102), create_guest(fabric, 13, 102)
    attach_port(fabric, client, 1, ip=client.ip)
    attach_port(fabric, owner, 2, ip=owner.ip, ips=[owner.ip])
    attach_port(fabric, rival, 3, ip=rival.ip)
    rival.run_command(f"ip address add {owner.ip}/32 dev lo")
    sender, receivers = client.open_udp_socket(), [guest.open_udp_socket(9000) for guest in (owner, rival)]

    def count_arrivals():
        for _ in range(20):
            sender.sendto(b"payload", (owner.ip, 9000))
            time.sleep(0.03)
        return [len(receive_all(receiver, 0.2)) for receiver in receivers]

    require_condition(lambda: count_arrivals() == [20, 0], "the client reaches the owner")
    if not is_control:
        fabric.partition_nodes(["leaf-2"], ["rr-1", "rr-2"])
    for _ in range(3):
        count_arrivals()
    for delay in (0, 10):
        time.sleep(delay)
        fabric.check_equal("datagrams at [owner, other guest]", count_arrivals(), [20, 0])


run_scenario(check_product)
