#!/usr/bin/env python3
"""A guest that renews a lease for an IP that `vm update --ips` has removed gets a NAK, and then leases its new IP.

Source: docs/routing.md, DHCP: "A request for an address that it has not declared gets a NAK". A client in the states RENEWING and
REBINDING sends from its leased address (RFC 2131 sections 4.3.2 and 4.4.5).
Cause: bridge.switchPortFrame (internal/rack/ports.go) calls checkPortFrame before Router.answerRequest, and portpolicy.Check permits
a DHCP request only from 0.0.0.0 or a declared IP. So each renewal is dropped as source_ip, and the guest has no usable address
until its client gives the lease up: by section 4.4.5 at its expiry, after up to 1 hour. udhcpc does so early only after SIGUSR1.
--control renews without the update.
"""
import os
import signal

from harness.deployment import require_condition, run_scenario
from harness.routed_guests import attach_port, create_guest, start_guest_process, start_routed_fabric
from harness.system import wait_until

FIRST_IP, SECOND_IP, ANSWER_TIMEOUT = "10.0.1.11", "10.0.1.12", 5
LEASE_SCRIPT = """#!/bin/sh
case $1 in
deconfig) ip -4 address flush dev $interface ;;
bound) ip address add $ip/$mask dev $interface ;;
esac
echo "event $1 $ip"
"""


def check_product(fabric, is_control):
    start_routed_fabric(fabric, subnet_flags="--dhcp")
    guest = attach_port(fabric, create_guest(fabric, 11, 101, has_addresses=False), 1, ips=[FIRST_IP])
    fabric.write_file("lease.sh", LEASE_SCRIPT)
    os.chmod(fabric.get_path("lease.sh"), 0o700)
    start_guest_process(fabric, guest, "udhcpc", ["busybox", "udhcpc", "-f", "-i", "eth0", "-t", "10", "-T", "1", "-s", fabric.get_path("lease.sh")])
    require_condition(lambda: f"event bound {FIRST_IP}" in fabric.read_log("udhcpc"), f"the guest leases {FIRST_IP}")
    # A guest that has used its gateway has the MAC to which it sends the renewal.
    require_condition(lambda: guest.count_ping_replies("10.0.1.1", 1) == 1, "the gateway answers a ping")
    if not is_control:
        fabric.run_evpn(f"vm update -i inventory.yaml --rack 1 --vni 101 --mac {guest.mac} --ips {SECOND_IP}", 0)
    fabric.processes["udhcpc"].send_signal(signal.SIGUSR1)
    expected_event = "event renew" if is_control else "event nak"
    is_answered = wait_until(lambda: expected_event in fabric.read_log("udhcpc"), ANSWER_TIMEOUT)
    drops = fabric.call_api("racks-1", "vm/list", {"mac": guest.mac})[0].get("drops")
    print(fabric.read_log("udhcpc"))
    fabric.check_true(f"the renewal is answered within {ANSWER_TIMEOUT} s", is_answered, f"expected '{expected_event}'; the port's drops are {drops}")


run_scenario(check_product)
