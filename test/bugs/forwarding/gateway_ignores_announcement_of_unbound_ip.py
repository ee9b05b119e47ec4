#!/usr/bin/env python3
"""H17, R7: after an announced failover, routed packets reach the new owner of an IP as bridged ones do.

A guest has more service IPs than a MAC gets bindings. It removes them, and another guest adds and announces them. A neighbor
in the subnet reaches all at once, but the gateway sends those without a binding to the former owner for about 6 s.
Cause: no announcement updates answerCache (internal/edge/irb/answers.go), and ReceiveSearchAnswer keeps the MAC in use until
its answer is 5 s old and it has missed a probe.

--control uses fewer IPs than the limit.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import receive_all
from harness.routed_guests import attach_port, create_guest, start_routed_fabric
from harness.system import run_command


def check_product(fabric, is_control):
    start_routed_fabric(fabric, {1: [1], 2: [2], 3: [3]})
    client, neighbor, former, owner = (create_guest(fabric, number, vni) for number, vni in ((11, 101), (12, 102), (13, 102), (14, 102)))
    for guest, rack in ((client, 1), (neighbor, 1), (former, 2), (owner, 3)):
        attach_port(fabric, guest, rack, ip=guest.ip)
    ips = [f"10.0.2.{100 + index}" for index in range(50 if is_control else 80)]
    senders, receivers = {guest: guest.open_udp_socket() for guest in (client, neighbor)}, {guest: guest.open_udp_socket(9000) for guest in (former, owner)}

    def change_ips(guest, action):
        with guest.enter_namespace():
            run_command("ip -batch -", "".join(f"address {action} {ip}/32 dev eth0\n" for ip in ips))
        for ip in ips if action == "add" else ():
            guest.send_frame(encode_frame(BROADCAST_MAC, guest.mac, 0x806, encode_arp(1, guest.mac, ip, ip)))
            time.sleep(0.002)

    def count_reached_ips(source, destination):
        for ip in ips:
            senders[source].sendto(ip.encode(), (ip, 9000))
            time.sleep(0.001)
        return len(set(receive_all(receivers[destination], 0.2)))

    change_ips(former, "add")
    time.sleep(2)
    for source in (neighbor, client):
        require_condition(lambda: count_reached_ips(source, former) == len(ips), f"{source.ip} reaches each IP at the former owner")
    change_ips(former, "delete")
    change_ips(owner, "add")
    time.sleep(1.5)
    fabric.check_equal("IPs that the neighbor reaches after 1.5 s", count_reached_ips(neighbor, owner), len(ips))
    fabric.check_equal("IPs that the routed client reaches then", count_reached_ips(client, owner), len(ips))
    start = time.monotonic()
    require_condition(lambda: count_reached_ips(client, owner) == len(ips), "the routed client reaches each IP at the new owner")
    print(f"it reaches all after a further {time.monotonic() - start:.1f} s")


run_scenario(check_product)
