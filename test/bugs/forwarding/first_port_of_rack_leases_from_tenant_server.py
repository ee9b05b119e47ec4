#!/usr/bin/env python3
"""The first port of a rack leases its declared IP, also if the tenant has a DHCP server for its other ports.

The guest asks as soon as its VM is durable, as a container or a restored guest does.
Source: docs/routing.md, DHCP: "the rack process answers its own ports", and only "the requests of a port without such an address
are bridged, so the tenant's own server can answer them".
Cause: a rack without ports reports no subnets until a switch polls it (routingState.addPort and Router.advance in
internal/rack/subnets.go; Router.pollRacks in internal/edge/irb/racks.go). For up to about 1 s Router.answerRequest knows no subnet and
bridges the request. The guest takes the other server's address, which its port then drops as source_ip for the whole lease.
--control starts the client 3 s later.
It needs dnsmasq.
"""
import os
import time

from harness.deployment import require_condition, run_scenario
from harness.routed_guests import attach_port, can_ping, create_guest, start_guest_process, start_routed_fabric

# Each rack is one attempt, because the delay depends on the phase of the switch's poll.
CLIENT_RACKS = (2, 3, 4)
LEASE_SCRIPT = """#!/bin/sh
[ $1 = bound ] && ip address add $ip/$mask dev $interface && echo "$ip"
"""


def check_product(fabric, is_control):
    start_routed_fabric(fabric, {rack: [1] for rack in (1, *CLIENT_RACKS)}, "--dhcp")
    fabric.write_file("lease.sh", LEASE_SCRIPT)
    os.chmod(fabric.get_path("lease.sh"), 0o700)
    server = attach_port(fabric, create_guest(fabric, 2, 101), 1)
    start_guest_process(fabric, server, "dnsmasq", [
        "dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--port=0", "--no-ping", "--interface=eth0", "--bind-interfaces",
        "--dhcp-range=10.0.1.200,10.0.1.250", "--dhcp-leasefile=" + fabric.get_path("leases")])
    require_condition(lambda: "IP range" in fabric.read_log("dnsmasq"), "the tenant's DHCP server runs")
    time.sleep(2)
    for rack in CLIENT_RACKS:
        guest = create_guest(fabric, 10 + rack, 101, has_addresses=False)
        attach_port(fabric, guest, rack, ips=[guest.ip])
        time.sleep(3 if is_control else 0)
        leased_ip = guest.run_command("busybox udhcpc -i eth0 -f -q -n -t 5 -T 1 -s " + fabric.get_path("lease.sh")).strip()
        fabric.check_equal(f"lease in rack {rack}, and whether the gateway answers", (leased_ip, can_ping(guest, "10.0.1.1", timeout=2)), (guest.ip, True))


run_scenario(check_product)
