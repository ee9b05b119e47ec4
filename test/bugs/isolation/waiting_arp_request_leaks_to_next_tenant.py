#!/usr/bin/env python3
"""No ARP request of a detached VM reaches a VM that is attached to its VNI after the detach. No MAC is reused.

A managed client asks for the IP of an unmanaged server that has just been detached, and is then detached too.
Cause: the request waits in bindingTask.waiting while the switch probes the server. NeighborCache.floodRequests (internal/edge/learning/requests.go)
then floods it with a new send time, although its sender is deleted, so the rack delivers it to a port that is younger than the request.

--control attaches the next tenant's VM 1 s after the detach.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.frames import BROADCAST_MAC, encode_arp, encode_frame
from harness.guests import Guest, receive_all

PADDING, ROUND_COUNT = b"former tenant", 5


def attach_port(fabric, guest, rack, is_managed=True):
    request = {"rack": rack, "vni": guest.vni, "mac": guest.mac, "ip": guest.ip, "managed": is_managed, "tap": "eth0", "netns": guest.get_namespace_path()}
    fabric.call_api(f"racks-{rack}", "vm/attach", request)


def count_leaked_requests(fabric, vni, reuse_delay):
    client, server, later = Guest(fabric, 11, vni=vni), Guest(fabric, 12, vni=vni), Guest(fabric, 13, has_ipv4=False, vni=vni)
    receiver = later.open_packet_socket()
    attach_port(fabric, client, 1)
    attach_port(fabric, server, 1, is_managed=False)
    require_condition(lambda: server.count_ping_replies(client.ip, 1) == 1 and fabric.get_rack(server.mac, "leaf-1", vni) == 1, "leaf-1 has the server")
    # The checks that the first frames have started end meanwhile.
    time.sleep(1.2)
    fabric.detach_vm(1, server.mac, vni)
    client.send_frame(encode_frame(BROADCAST_MAC, client.mac, 0x806, encode_arp(1, client.mac, client.ip, server.ip)) + PADDING)
    time.sleep(0.01)
    fabric.detach_vm(1, client.mac, vni)
    time.sleep(reuse_delay)
    attach_port(fabric, later, 2)
    return sum(PADDING in frame for frame in receive_all(receiver, 1))


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    counts = [count_leaked_requests(fabric, 101 + number, 1 if is_control else 0.02) for number in range(ROUND_COUNT)]
    fabric.check_equal("requests of the former tenant at the next one", counts, [0] * ROUND_COUNT)


run_scenario(check_product)
