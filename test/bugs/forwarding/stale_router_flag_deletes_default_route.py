#!/usr/bin/env python3
"""H16: a switch's neighbor advertisement has the Router flag of a guest that became a router after its address was learned.

With --control, the guest enables forwarding before it is attached.
"""
import socket
import struct
import time

from harness.fabric import run_scenario
from harness.frames import pack_hex, pack_ip
from harness.guest_helpers import take_control_flag
from harness.guests import Guest, receive_all
from harness.system import require_condition

IS_CONTROL = take_control_flag()
ROUTER_IP, SOLICITED_NODE_IP = "fe80::ff:fe00:101", "ff02::1:ff00:101"
SOLICITATION_COUNT = 10


def send_icmpv6(guest, destination, message):
    with guest.enter_namespace(), socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_ICMPV6) as sender:
        sender.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_HOPS, 255)
        sender.sendto(message, (destination, 0, 0, socket.if_nametoindex("eth0")))


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    router, client = Guest(fabric, 1, has_ipv6=True), Guest(fabric, 2, has_ipv6=True)
    router.set_sysctl("ipv6/conf/all/forwarding", int(IS_CONTROL))
    router.attach_and_wait(1)
    client.attach_and_wait(2)
    time.sleep(15)
    router.set_sysctl("ipv6/conf/all/forwarding", 1)

    # The source link-layer address option of a router advertisement is optional (RFC 4861 section 4.2).
    send_icmpv6(router, "ff02::1", struct.pack("!BBHBBHII", 134, 0, 0, 64, 0, 1800, 0, 0))
    require_condition(lambda: ROUTER_IP in client.run_command("ip -6 route show default"), f"the client has a default route through {ROUTER_IP}")
    time.sleep(2)
    client.open_udp_socket(0, "::").sendto(b"payload", ("2001:db8::1", 7000))
    time.sleep(1)
    fabric.check_equal("the client has its default route after using it", ROUTER_IP in client.run_command("ip -6 route show default"), True)

    receiver, router_flags = client.open_packet_socket(), []
    for _ in range(SOLICITATION_COUNT):
        send_icmpv6(client, SOLICITED_NODE_IP, struct.pack("!BBHI", 135, 0, 0, 0) + pack_ip(ROUTER_IP) + b"\1\1" + pack_hex(client.mac))
        router_flags += [frame[58] >> 7 for frame in receive_all(receiver, 1) if frame[12:14] == b"\x86\xdd" and frame[54] == 136 and frame[62:78] == pack_ip(ROUTER_IP)]
    fabric.check_true(f"the answers to {SOLICITATION_COUNT} solicitations, 1 s apart, have the Router flag", router_flags and all(router_flags), f"flags {router_flags}")


run_scenario(check_product)
