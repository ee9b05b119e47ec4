#!/usr/bin/env python3
"""No frame of a detached VM reaches a VM that is attached to its VNI after the detach, also if the sender was unmanaged.

A tenant's server is detached, and then its client, whose last datagrams wait in a switch for the server's MAC. The next tenant's VM has that MAC.
Cause: holdQueue.hasOutlivedOrigin (internal/edge/forwarding/hold.go) drops a held frame only after a deletion of its source address.
The detach of an unmanaged VM deletes no address, and no detach deletes a further MAC.

--control makes each sender a managed VM that uses its own MAC.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.frames import encode_frame, encode_ipv4, encode_udp
from harness.guests import Guest, receive_all

PAYLOAD, FURTHER_MAC, ROUND_COUNT = b"data of the former tenant", "02:00:00:00:09:09", 3


def attach_port(fabric, guest, rack, **settings):
    request = {"rack": rack, "vni": guest.vni, "mac": guest.mac, "ip": guest.ip, "managed": True, "tap": "eth0", "netns": guest.get_namespace_path()}
    fabric.call_api(f"racks-{rack}", "vm/attach", {**request, **settings})


def count_leaked_frames(fabric, vni, source_mac, settings):
    """Return how many frames of the former tenant's client arrive at the next tenant. source_mac is None for the client's own MAC."""
    client, server, later = (Guest(fabric, number, has_ipv4=False, vni=vni) for number in (11, 12, 12))
    receiver, source_mac = later.open_packet_socket(), source_mac or client.mac
    frame = encode_frame(server.mac, source_mac, 0x800, encode_ipv4(client.ip, server.ip, 17, encode_udp(9000, 9000, PAYLOAD)))
    attach_port(fabric, client, 1, **settings)
    attach_port(fabric, server, 2)
    require_condition(lambda: client.send_frame(frame) or [fabric.get_rack(mac, "leaf-1", vni) for mac in (source_mac, server.mac)] == [1, 2], "leaf-1 has both addresses")
    fabric.detach_vm(2, server.mac, vni)
    require_condition(lambda: fabric.get_rack(server.mac, "leaf-1", vni) is None, "leaf-1 has the deletion of the server")
    # The frames of the setup leave the switch's queue.
    time.sleep(0.6)
    for _ in range(8):
        client.send_frame(frame)
    time.sleep(0.02)
    fabric.detach_vm(1, client.mac, vni)
    time.sleep(0.05)
    attach_port(fabric, later, 3)
    return sum(PAYLOAD in received for received in receive_all(receiver, 1))


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2], 3: [2]})
    fabric.start_fabric()
    cases = [("an unmanaged VM", None, {"managed": False}), ("a further MAC of a managed VM", FURTHER_MAC, {"macs": [FURTHER_MAC]})]
    for index, (description, *sender) in enumerate(cases, 1):
        counts = [count_leaked_frames(fabric, 100 * index + number, *((None, {}) if is_control else sender)) for number in range(ROUND_COUNT)]
        fabric.check_equal(f"frames of {description} at the next tenant", counts, [0] * ROUND_COUNT)


run_scenario(check_product)
