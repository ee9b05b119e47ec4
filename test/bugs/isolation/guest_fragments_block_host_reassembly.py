#!/usr/bin/env python3
"""H1, H25: the host's stack gets none of an --interface guest's frames, also behind a tc filter that accepts, such as a rate limit.

A guest broadcasts 8 MB of first fragments. The host then reassembles none of its own datagrams.

Cause: the macvlan queues them in the host's network namespace, up to net.ipv4.ipfrag_high_thresh and for 30 s. --control omits the filter.
"""
import socket
import struct
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_frame, pack_ip
from harness.guests import InterfaceGuest, receive_all
from harness.system import run_command

FRAGMENT_COUNT, FRAGMENT_SIZE, MORE_FRAGMENTS, DATAGRAM_COUNT, REPAIR_TIMEOUT_SECONDS = 6000, 1368, 0x2000, 5, 2


def encode_first_fragment(guest, ip_id):
    header = struct.pack("!BBHHHBBH", 0x45, 0, 20 + FRAGMENT_SIZE, ip_id, MORE_FRAGMENTS, 64, 17, 0) + pack_ip(guest.ip) + pack_ip("192.168.0.255")
    checksum = 0xFFFF - sum(struct.unpack("!10H", header)) % 0xFFFF
    return encode_frame(BROADCAST_MAC, guest.mac, 0x800, header[:10] + struct.pack("!H", checksum) + header[12:] + bytes(FRAGMENT_SIZE))


def check_product(fabric, is_control):
    fabric.build_configs({1: [1]})
    fabric.start_nodes()
    guest = InterfaceGuest(fabric, 20, "vm1").attach_and_wait(1, managed=True)
    if not is_control:
        run_command("tc filter add dev vm1 parent ffff: protocol all u32 match u32 0 0 flowid :1")
    underlay_peer = InterfaceGuest(fabric, 99, "uplink", has_ipv4=False)
    underlay_peer.run_command("ip address add 198.51.100.2/24 dev eth0")
    run_command("ip address add 198.51.100.1/24 dev uplink")
    run_command("ip link set uplink up")
    receiver, sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), underlay_peer.open_udp_socket()
    receiver.bind(("198.51.100.1", 7000))
    time.sleep(REPAIR_TIMEOUT_SECONDS)
    for ip_id in range(FRAGMENT_COUNT):
        guest.send_frame(encode_first_fragment(guest, ip_id))
    time.sleep(1)
    for _ in range(DATAGRAM_COUNT):
        sender.sendto(bytes(3000), receiver.getsockname())
    fabric.check_equal("fragmented datagrams from the underlay that the host receives", len(receive_all(receiver, 0.5)), DATAGRAM_COUNT)


run_scenario(check_product)
