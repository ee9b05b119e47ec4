#!/usr/bin/env python3
"""R11: a guest in a subnet with --dhcp gets its default route by router advertisements, and none withdraws it while the subnet exists.

A guest is attached right after add-subnet has returned. One of its rack's switches has 100 ms of delay from the reflectors.
Cause: vrf.SubnetState.Replaces lets a current switch's version zero replace any state, and the rack reports each change at once.
--control attaches the guest 1 s after add-subnet.
"""
import time

from harness.delay import delay_between_sites
from harness.deployment import run_scenario
from harness.guests import Guest, receive_all
from harness.routed import add_network, attach_guest
from harness.system import run_command

DELAY, SUBNET_VNIS = 0.1, range(102, 107)
ETHER_TYPE_IPV6, ROUTER_ADVERTISEMENT = b"\x86\xdd", 134


def list_router_lifetimes(frames):
    return [int.from_bytes(frame[60:62], "big") for frame in frames if frame[12:14] == ETHER_TYPE_IPV6 and frame[54] == ROUTER_ADVERTISEMENT]


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1, 2]})
    delay_between_sites([], 2 * DELAY)
    fabric.start_fabric()
    add_network(fabric, "blue", 5001, [101])
    attach_guest(fabric, 10, 1, 101)
    for name in fabric.list_nodes("reflectors"):
        run_command(f"ip rule add pref 10 from {fabric.get_host(name)} to {fabric.get_host('leaf-2')} iif lo lookup 100")
    time.sleep(5)
    withdrawal_counts = []
    for vni in SUBNET_VNIS:
        guest = Guest(fabric, vni, has_ipv4=False, vni=vni)
        receiver = guest.open_packet_socket()
        fabric.call_api("rr-1", "networks/add-subnet", {"network": "blue", "vni": vni, "gateways": [f"fd00:{vni}::1/64"], "dhcp": True})
        if is_control:
            time.sleep(1)
        fabric.call_api("racks-1", "vm/attach", {"rack": 1, "vni": vni, "mac": guest.mac, "managed": True, "tap": "eth0", "netns": guest.get_namespace_path()})
        lifetimes = list_router_lifetimes(receive_all(receiver, 1))
        if not lifetimes:
            raise RuntimeError(f"the guest in VNI {vni} got no router advertisement")
        withdrawal_counts.append(lifetimes.count(0))
    fabric.check_equal("router advertisements with lifetime zero, per new subnet", withdrawal_counts, [0] * len(SUBNET_VNIS))


run_scenario(check_product)
