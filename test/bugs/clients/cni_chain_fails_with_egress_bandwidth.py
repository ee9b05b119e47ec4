#!/usr/bin/env python3
"""The reference plug-in bandwidth can follow evpn-cni in a chain, which is how Kubernetes applies kubernetes.io/egress-bandwidth.

Source: section 3 of the CNI specification (chains). docs/hosts.md: "The redirection is the last tc filter, so a hypervisor's
filters, such as libvirt's rate limit, apply". docs/integrations.md names no incompatible plug-in.
bandwidth fails if the host's veth has an ingress qdisc. The limit must apply from the rack process's next check, and after its restart.
--control limits only the other direction.
It needs containernetworking-plugins.
"""
import time

from harness.deployment import run_scenario
from harness.guests import receive_all
from harness.routed_guests import CNIRuntime, Container, attach_port, create_guest, require_ping, start_routed_fabric

# The container sends 4 Mbit in under a second, which is 8 times the limit.
RATE, BURST, DATAGRAM_COUNT, REPAIR_TIMEOUT_SECONDS = 500_000, 100_000, 500, 2


def count_datagrams(container, peer):
    with container.open_udp_socket() as sender, peer.open_udp_socket(7000) as receiver:
        count = 0
        for _ in range(DATAGRAM_COUNT // 10):
            for _ in range(10):
                sender.sendto(bytes(1000), (peer.ip, 7000))
            count += len(receive_all(receiver, 0.01))
        return count + len(receive_all(receiver, 0.3))


def check_product(fabric, is_control):
    start_routed_fabric(fabric)
    runtime, container, direction = CNIRuntime(fabric), Container(fabric, 1), "ingress" if is_control else "egress"
    limits = {direction + "Rate": RATE, direction + "Burst": BURST}
    status, output = runtime.add_container([runtime.describe_plugin(1, 101), {"type": "bandwidth", "runtimeConfig": {"bandwidth": limits}}], container)
    fabric.check_true(f"ADD of the chain with {limits} succeeds", status == 0, output.get("msg", ""))
    if status != 0:
        return
    require_ping(container, "10.0.1.1")
    peer = attach_port(fabric, create_guest(fabric, 10, 101), 2)
    for phase in "after ADD", "after a restart":
        time.sleep(REPAIR_TIMEOUT_SECONDS)
        require_ping(container, peer.ip)
        count = count_datagrams(container, peer)
        fabric.check_true(f"the egress is {'unlimited' if is_control else 'limited'} {phase}", count > 0 and (count > DATAGRAM_COUNT * 0.9) == is_control, f"{count} of {DATAGRAM_COUNT} datagrams")
        fabric.run_evpn("restart racks-1 -i inventory.yaml", 0, True)


run_scenario(check_product)
