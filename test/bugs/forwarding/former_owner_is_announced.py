#!/usr/bin/env python3
"""After a gratuitous ARP moves a service IP, clients use the new owner, although the former one would still answer ARP.

Every node of a Kubernetes cluster with IPVS has each service IP on a local interface, and only the leader announces it.
With --control, the nodes set arp_ignore, and only the leader has the IP on eth0.
"""
import time

from harness.fabric import run_scenario
from harness.frames import pack_ip
from harness.guest_helpers import announce_ips, get_bound_macs
from harness.guests import Guest, receive_all
from harness.system import require_condition

SERVICE_IP, FAILOVER_COUNT, OBSERVATION_SECONDS = "192.168.0.200", 4, 7


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5]})
    fabric.start_nodes()
    nodes = [Guest(fabric, number).attach_and_wait(number) for number in (1, 2)]
    client = Guest(fabric, 3).attach_and_wait(3)
    for node in nodes:
        node.run_command("ip link set lo up")
        node.run_command(f"ip address add {SERVICE_IP}/32 dev lo")
    receivers = [node.open_udp_socket(9000) for node in nodes]
    sender, capture = client.open_udp_socket(), client.open_packet_socket()

    def set_leader(leader, former):
        if is_control:
            former.run_command(f"ip address flush to {SERVICE_IP}/32")
            leader.run_command(f"ip address replace {SERVICE_IP}/32 dev eth0")
        announce_ips(leader, [SERVICE_IP])

    set_leader(*nodes)
    require_condition(lambda: get_bound_macs(fabric, "switch-5").get(SERVICE_IP) == nodes[0].mac, "the first leader is bound")
    time.sleep(6)
    sender.sendto(b"first", (SERVICE_IP, 9000))
    time.sleep(1)
    for index in range(1, FAILOVER_COUNT + 1):
        leader, former = nodes[index % 2], nodes[1 - index % 2]
        for receiver in receivers + [capture]:
            receive_all(receiver, 0)
        set_leader(leader, former)
        while not receive_all(receivers[index % 2], 0):
            sender.sendto(b"wait", (SERVICE_IP, 9000))
        receive_all(receivers[1 - index % 2], 0)
        start, counts, announcement_count = time.monotonic(), [0, 0], 0
        while time.monotonic() - start < OBSERVATION_SECONDS:
            sender.sendto(b"request", (SERVICE_IP, 9000))
            counts = [count + len(receive_all(receiver, 0.002)) for count, receiver in zip(counts, receivers)]
            announcement_count += sum(frame[12:14] == b"\x08\x06" and frame[6:12].hex(":") == former.mac and frame[28:32] == frame[38:42] == pack_ip(SERVICE_IP)
                                      for frame in receive_all(capture, 0))
        owner = get_bound_macs(fabric, "switch-5").get(SERVICE_IP)
        fabric.check_true(f"failover {index}", counts[1 - index % 2] == 0 and announcement_count == 0 and owner != former.mac,
                          f"the former leader got {counts[1 - index % 2]} of {sum(counts)} packets; the client got {announcement_count} gratuitous ARPs in its name; "
                          f"the binding names the {'former' if owner == former.mac else 'new'} leader")


run_scenario(check_product)
