#!/usr/bin/env python3
"""O25, R14: `locate` takes any IPv4 or IPv6 address of a VM, and prints that VM.

Once another VM of the network has a default prefix, `locate` prints only that router, with exit 0, for a link-local address and
for a declared IP outside the subnet. The neighbors reach both at their owner, and no switch routes a link-local address.
Cause: Fabric.followRoutes (internal/ops/operator/networks.go) omits each record outside its subnet if any prefix contains the IP.

--control gives the router no default prefix.
"""
from harness.deployment import require_condition, run_scenario
from harness.routed_guests import attach_port, create_guest, require_ping, start_routed_fabric

DECLARED_IP, LINK_LOCAL_IP = "192.168.7.11", "fe80::ff:fe00:10b"


def check_product(fabric, is_control):
    start_routed_fabric(fabric)
    owner, neighbor, router = create_guest(fabric, 11, 101), create_guest(fabric, 12, 101), create_guest(fabric, 13, 102)
    owner.run_command(f"ip address add {DECLARED_IP}/24 dev eth0")
    neighbor.run_command("ip address add 192.168.7.12/24 dev eth0")
    attach_port(fabric, owner, 1, ip=owner.ip, ips=[owner.ip, DECLARED_IP])
    attach_port(fabric, neighbor, 2, ip=neighbor.ip)
    attach_port(fabric, router, 2, ip=router.ip, prefixes=["203.0.113.0/24"] if is_control else ["0.0.0.0/0", "::/0"])
    for ip, target in ((DECLARED_IP, DECLARED_IP), (LINK_LOCAL_IP, LINK_LOCAL_IP + "%eth0")):
        require_ping(neighbor, target)
        require_condition(lambda: ip in fabric.run_evpn("show ip --vni 101 -i inventory.yaml", is_quiet=True)[1], f"{ip} has a binding")
        output = fabric.run_evpn(f"locate {ip} -i inventory.yaml")[1]
        fabric.check_true(f"locate {ip} prints its owner", owner.mac in output, f"expected {owner.mac}")


run_scenario(check_product)
