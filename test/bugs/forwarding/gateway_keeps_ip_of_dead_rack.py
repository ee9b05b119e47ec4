#!/usr/bin/env python3
"""Routed packets follow an IP that moves silently from a VM of a dead rack to a live VM, as bridged ones do (H17, R1, R7).

Cause: only a switch of the owner's rack verifies a routed destination (Router.verifyDestination). Router.findHost takes
any record with a location as resolved, also if that rack has no link or has expired, so it never starts a search.

--control keeps the first rack alive, and removes the IP from its guest.
"""
import time

from harness.fabric import run_scenario
from harness.routing import create_network, start_guest
from harness.system import require_condition, wait_until

SERVICE_IP, ADDRESS_TIMEOUT = "10.0.2.100", 10


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]}, reflector_count=2)
    fabric.update_configs("switch", address_timeout=f"{ADDRESS_TIMEOUT}s")
    fabric.start_nodes()
    create_network(fabric, "blue", 5001, {101: "10.0.1.1/24", 102: "10.0.2.1/24"})
    client = start_guest(fabric, 11, 1, 101, "10.0.1.11")
    primary, standby = start_guest(fabric, 12, 2, 102, "10.0.2.12"), start_guest(fabric, 13, 3, 102, "10.0.2.13")
    require_condition(lambda: client.count_ping_replies(standby.ip, 1) == 1, "the client reaches the standby VM")
    primary.run_command(f"ip address add {SERVICE_IP}/24 dev eth0")
    require_condition(lambda: client.count_ping_replies(SERVICE_IP, 1) == 1, "the client reaches the service IP")
    if is_control:
        primary.run_command(f"ip address del {SERVICE_IP}/24 dev eth0")
    else:
        fabric.stop_node("rack-2")
    time.sleep(1)
    standby.run_command(f"ip address add {SERVICE_IP}/24 dev eth0")
    start = time.monotonic()
    is_reached = wait_until(lambda: client.count_ping_replies(SERVICE_IP, 1) == 1, 4 * ADDRESS_TIMEOUT)
    delay = time.monotonic() - start
    fabric.check_true("the client reaches the service IP within 10 s", is_reached and delay < 10, f"reached: {is_reached}, after {delay:.1f} s")


run_scenario(check_product)
