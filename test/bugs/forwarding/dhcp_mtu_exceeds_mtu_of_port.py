#!/usr/bin/env python3
"""A guest that applies the MTU of its DHCP lease can send packets of that size.

underlay_mtu is 9110, and the guest's veth has the MTU 1500, which attach accepts.
Source: RFC 2132 section 5.1 (the option is the MTU of this interface). docs/hosts.md, MTU: the first node that a frame does not
fit returns an ICMP error, and "TCP then continues with smaller segments".
Cause: Router.makeOffer (internal/rack/subnets.go) offers the largest MTU of the underlay, 9000, whatever the port's device has.
The host's end of the veth stays at 1500, so the kernel drops each larger frame without an error, and a TCP connection hangs
at its first write of 3,000 bytes.
--control gives the veth the MTU 9000.
"""
import contextlib
import os
import socket

from harness.deployment import require_condition, run_scenario
from harness.routed_guests import attach_port, create_guest, require_ping, start_guest_process, start_routed_fabric
from harness.system import run_command

REQUEST_SIZE, REQUEST_TIMEOUT, SERVER_PORT = 3000, 8, 8000
LEASE_SCRIPT = """#!/bin/sh
[ $1 = bound ] && ip link set $interface mtu $mtu && ip address add $ip/$mask dev $interface && echo "leased with MTU $mtu"
"""


def attach_dhcp_guest(fabric, number, rack, veth_mtu):
    guest = create_guest(fabric, number, 101, f"vm{number}", has_addresses=False)
    run_command(f"ip link set {guest.interface} mtu {veth_mtu}")
    guest.run_command(f"ip link set eth0 mtu {veth_mtu}")
    attach_port(fabric, guest, rack, ips=[guest.ip])
    name = f"udhcpc-{number}"
    start_guest_process(fabric, guest, name, ["busybox", "udhcpc", "-f", "-i", "eth0", "-t", "10", "-T", "1", "-O", "mtu", "-s", fabric.get_path("lease.sh")])
    require_condition(lambda: "leased" in fabric.read_log(name), f"the guest leases {guest.ip}")
    print(f"the veth of {guest.ip} had MTU {veth_mtu}, and the guest has", fabric.read_log(name).splitlines()[-1])
    return guest


def check_product(fabric, is_control):
    start_routed_fabric(fabric, subnet_flags="--dhcp", underlay_mtu=9110)
    fabric.write_file("lease.sh", LEASE_SCRIPT)
    os.chmod(fabric.get_path("lease.sh"), 0o700)
    client, server = (attach_dhcp_guest(fabric, 10 + rack, rack, 9000 if is_control else 1500) for rack in (1, 2))
    require_ping(client, server.ip)
    with server.enter_namespace():
        listener = socket.create_server((server.ip, SERVER_PORT))
    with client.enter_namespace():
        connection = socket.create_connection((server.ip, SERVER_PORT), REQUEST_TIMEOUT)
    connection.sendall(bytes(REQUEST_SIZE))
    accepted, received_size = listener.accept()[0], 0
    accepted.settimeout(REQUEST_TIMEOUT)
    with contextlib.suppress(TimeoutError):
        while received_size < REQUEST_SIZE:
            received_size += len(accepted.recv(REQUEST_SIZE))
    fabric.check_equal(f"bytes of one TCP write that arrive within {REQUEST_TIMEOUT} s", received_size, REQUEST_SIZE)


run_scenario(check_product)
