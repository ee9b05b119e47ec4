#!/usr/bin/env python3
"""A virtual IP is reachable from another subnet, as it is from its own, if its ARP replies come from the interface's MAC.

The replies name the virtual MAC as their sender. A thread of the script sends them and the advertisements, as a CARP firewall
would; the guest's kernel does the rest.
Source: RFC 826 takes the mapping from the ARP packet, not from the frame. docs/hosts.md supports such an IP by flooding, and
docs/routing.md says that the gateway probes for an unknown IP.
Cause: Learner.ReceiveSearchReply (internal/edge/learning/snoop.go) ignores a reply that names another MAC than its source, and
Router.findHost (internal/edge/irb/nexthops.go) resolves an IP only from the table.
--control sends the replies from the virtual MAC.
"""
import socket
import time

from harness.deployment import run_scenario
from harness.frames import encode_arp, encode_frame, encode_ipv4, pack_ip
from harness.routed_guests import attach_port, can_ping, create_guest, require_ping, run_ping, start_routed_fabric
from harness.system import start_thread, wait_until

VIRTUAL_IP, VIRTUAL_MAC, VRRP_PROTOCOL, RESOLUTION_TIMEOUT = "10.0.1.200", "00:00:5e:00:01:09", 112, 10


def start_virtual_router(guest, reply_source_mac):
    def answer_requests():
        while frame := packet_socket.recv(2000):
            if frame[12:14] == b"\x08\x06" and frame[21] == 1 and frame[38:42] == pack_ip(VIRTUAL_IP):
                requester_mac, requester_ip = frame[22:28].hex(":"), socket.inet_ntoa(frame[28:32])
                packet_socket.send(encode_frame(requester_mac, reply_source_mac, 0x806, encode_arp(2, VIRTUAL_MAC, VIRTUAL_IP, requester_ip, requester_mac)))

    def send_advertisements():
        while True:
            advertisement = encode_ipv4(guest.ip, "224.0.0.18", VRRP_PROTOCOL, bytes([0x21, 9, 0, 7, 0, 1]) + bytes(30))
            packet_socket.send(encode_frame("01:00:5e:00:00:12", VIRTUAL_MAC, 0x800, advertisement))
            time.sleep(1)

    guest.run_command(f"ip link add virtual link eth0 address {VIRTUAL_MAC} up type macvlan mode bridge")
    guest.run_command(f"ip address add {VIRTUAL_IP}/32 dev lo")
    # The kernel then neither answers for the virtual IP nor uses it as the sender of a request.
    guest.set_sysctl("ipv4/conf/all/arp_ignore", 1)
    guest.set_sysctl("ipv4/conf/all/arp_announce", 2)
    packet_socket = guest.open_packet_socket()
    start_thread(answer_requests)
    start_thread(send_advertisements)


def check_product(fabric, is_control):
    start_routed_fabric(fabric)
    routed_client, bridged_client = attach_port(fabric, create_guest(fabric, 10, 102), 2), attach_port(fabric, create_guest(fabric, 12, 101), 2)
    guest = attach_port(fabric, create_guest(fabric, 11, 101), 1)
    start_virtual_router(guest, VIRTUAL_MAC if is_control else guest.mac)
    require_ping(routed_client, guest.ip)
    require_ping(bridged_client, VIRTUAL_IP)
    is_reachable = wait_until(lambda: can_ping(routed_client, VIRTUAL_IP), RESOLUTION_TIMEOUT)
    fabric.check_true(f"{VIRTUAL_IP} is reachable through the gateway", is_reachable, run_ping(routed_client, VIRTUAL_IP, timeout=5).splitlines()[1])


run_scenario(check_product)
