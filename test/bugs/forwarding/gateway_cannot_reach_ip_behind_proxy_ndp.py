#!/usr/bin/env python3
"""An IPv6 address for which a guest answers with proxy_ndp is reachable from another subnet, as it is from its own.

That is the usual way to give containers or VPN clients addresses of the guest's /64. IPv4 with proxy_arp works.
Source: RFC 4861 section 7.2.8 makes a proxy clear the Override flag, and by section 7.2.5 such an advertisement completes the
resolution. docs/routing.md: the gateway probes for an unknown IP.
Cause: NeighborCache.receiveBindingReply (internal/edge/learning/neighbor_cache.go) creates a binding only for an answer with the
Override flag, and Router.findHost (internal/edge/irb/nexthops.go) resolves an IP only from the table.
--control assigns the address to the guest itself.
"""
from harness.deployment import run_scenario
from harness.routed_guests import Container, attach_port, can_ping, create_guest, require_ping, run_ping, start_routed_fabric
from harness.system import wait_until

TARGET_IP, RESOLUTION_TIMEOUT = "fd00:1::200", 10


def create_proxied_container(fabric, guest):
    container = Container(fabric, 200)
    guest.run_command(f"ip link add inner mtu 1390 up type veth peer name eth0 mtu 1390 netns {container.get_namespace_path()}")
    guest.set_sysctl("ipv6/conf/all/forwarding", 1)
    guest.set_sysctl("ipv6/conf/all/proxy_ndp", 1)
    guest.set_sysctl("ipv6/conf/eth0/proxy_ndp", 1)
    for command in ("address add fe80::1/64 dev inner nodad", f"route add {TARGET_IP} dev inner", f"neighbor add proxy {TARGET_IP} dev eth0"):
        guest.run_command("ip " + command)
    for command in ("link set eth0 up", f"address add {TARGET_IP} dev eth0 nodad", "route add default via fe80::1 dev eth0"):
        container.run_command("ip " + command)


def check_product(fabric, is_control):
    start_routed_fabric(fabric)
    routed_client, bridged_client = attach_port(fabric, create_guest(fabric, 10, 102), 2), attach_port(fabric, create_guest(fabric, 12, 101), 2)
    guest = attach_port(fabric, create_guest(fabric, 11, 101), 1)
    if is_control:
        guest.run_command(f"ip address add {TARGET_IP}/64 dev eth0 nodad")
    else:
        create_proxied_container(fabric, guest)
    require_ping(routed_client, guest.ipv6)
    require_ping(bridged_client, TARGET_IP)
    is_reachable = wait_until(lambda: can_ping(routed_client, TARGET_IP), RESOLUTION_TIMEOUT)
    fabric.check_true(f"{TARGET_IP} is reachable through the gateway", is_reachable, run_ping(routed_client, TARGET_IP, timeout=5).splitlines()[1])


run_scenario(check_product)
