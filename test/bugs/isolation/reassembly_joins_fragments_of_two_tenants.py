#!/usr/bin/env python3
"""S1: no frame crosses tenant segments, also behind a tc filter that accepts, such as libvirt's rate limit or the CNI plug-in bandwidth.

Two guests of one server are in different tenant segments, and have the same IP. The first broadcasts a datagram whose first fragment
is lost, as in a policer. The second then broadcasts one with the same IP ID, and its neighbor receives the first tenant's payload.

Cause: each macvlan reassembles IPv4 multicast (ip_check_defrag) in the queues of the host's network namespace, whose key has no interface.
--control uses different IP IDs.
"""
import struct
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_frame, encode_udp, pack_ip
from harness.guests import Guest, InterfaceGuest, receive_all
from harness.system import require_condition, run_command
from harness.testbed import VNI

SENDER_IP, MORE_FRAGMENTS, REPAIR_TIMEOUT_SECONDS = "192.168.0.20", 0x2000, 2
FIRST_TEXT, SECOND_TEXT = b"first tenant....", b"second tenant..."


def encode_fragments(guest, ip_id, text, fragment_size):
    """Return the two frames of a UDP broadcast that repeats text."""
    datagram, frames = encode_udp(7000, 7001, text * (fragment_size // 10)), []
    for field, payload in (MORE_FRAGMENTS, datagram[:fragment_size]), (fragment_size // 8, datagram[fragment_size:]):
        header = struct.pack("!BBHHHBBH", 0x45, 0, 20 + len(payload), ip_id, field, 64, 17, 0) + pack_ip(SENDER_IP) + pack_ip("192.168.0.255")
        checksum = 0xFFFF - sum(struct.unpack("!10H", header)) % 0xFFFF
        frames.append(encode_frame(BROADCAST_MAC, guest.mac, 0x800, header[:10] + struct.pack("!H", checksum) + header[12:] + payload))
    return frames


def attach_filtered_guest(fabric, number, vni):
    guest = InterfaceGuest(fabric, number, f"vm{number}", has_ipv4=False, vni=vni)
    guest.run_command(f"ip address add {SENDER_IP}/24 dev eth0")
    guest.attach_to(1, vni=vni, ip=SENDER_IP, ips=[SENDER_IP], managed=True)
    fabric.require_vm_state(1, guest.mac, "durable", vni)
    run_command(f"tc filter add dev {guest.interface} parent ffff: protocol all u32 match u32 0 0 flowid :1")
    return guest


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    first, second = attach_filtered_guest(fabric, 20, VNI), attach_filtered_guest(fabric, 21, VNI + 1)
    neighbor = Guest(fabric, 10, vni=VNI + 1).attach_and_wait(2)
    time.sleep(REPAIR_TIMEOUT_SECONDS)
    require_condition(lambda: neighbor.count_ping_replies(SENDER_IP, 2) == 2, "the second guest answers pings")
    receiver = neighbor.open_udp_socket(7001)
    # The fragment sizes are those of the MTUs 1390 and 576.
    for ip_id, fragment_size in (10, 1368), (20, 552):
        first.send_frame(encode_fragments(first, ip_id, FIRST_TEXT, fragment_size)[1])
        time.sleep(0.1)
        for frame in encode_fragments(second, ip_id + is_control, SECOND_TEXT, fragment_size):
            second.send_frame(frame)
        leaked_bytes = sum(payload.count(FIRST_TEXT) for payload in receive_all(receiver, 0.5)) * len(FIRST_TEXT)
        fabric.check_equal(f"bytes of the first tenant that a guest of the second receives, with fragments of {fragment_size}", leaked_bytes, 0)


run_scenario(check_product)
