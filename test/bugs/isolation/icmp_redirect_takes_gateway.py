#!/usr/bin/env python3
"""P3: every port drops claims of a gateway address.

A guest without --ips sends an ICMPv4 redirect from the gateway's IP to a Linux guest with default settings. That guest then sends its
packets for another subnet to the claimant. The same redirect in IPv6 is dropped as gateway_claim.
Cause: DecodeIPClaim (internal/codec/packet/ipclaim.go) finds no claim in any IPv4 packet. --control omits the redirect.
"""
import struct
import time

from harness.deployment import run_scenario
from harness.frames import encode_frame, encode_ipv4, encode_udp, pack_ip
from harness.guests import receive_all
from harness.routed import add_network, attach_guest, count_datagrams
from harness.system import require_condition

GATEWAY_IP, ICMP, UDP = "10.0.1.1", 1, 17


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101, 102])
    claimant, client, server = attach_guest(fabric, 5, 1, 101), attach_guest(fabric, 6, 2, 101, ips=["10.0.1.6"]), attach_guest(fabric, 7, 2, 102)
    for peer in claimant, server:
        require_condition(lambda: client.count_ping_replies(peer.ip, 2) == 2, f"the client reaches {peer.ip}")
    claimant.set_sysctl("ipv4/ip_forward", 0)
    sender, capture = client.open_udp_socket(9001), claimant.open_packet_socket()
    if not is_control:
        message = b"\5\1\0\0" + pack_ip(claimant.ip) + encode_ipv4(client.ip, server.ip, UDP, encode_udp(9001, 9000, b""))
        checksum = struct.pack("!H", 0xFFFF - sum(struct.unpack(f"!{len(message) // 2}H", message)) % 0xFFFF)
        claimant.send_frame(encode_frame(client.mac, claimant.mac, 0x800, encode_ipv4(GATEWAY_IP, client.ip, ICMP, message[:2] + checksum + message[4:])))
    time.sleep(1)
    fabric.check_equal("datagrams of 20 that reach the server", count_datagrams(client, server), 20)
    fabric.check_equal("datagrams for the server that reach the claimant", sum(b"payload" in frame for frame in receive_all(capture, 0.2)), 0)
    sender.close()


run_scenario(check_product)
