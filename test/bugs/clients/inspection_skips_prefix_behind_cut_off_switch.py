#!/usr/bin/env python3
"""R14: `locate` and `trace` name the VM to which an IP is routed, and /v1/routes with `ip` selects the routes in use.

The switch of a VM with 10.244.1.0/24 loses its reflectors. Every packet still reaches that VM, but all three name another VM,
which has the default route.
Cause: findRouteFault (internal/daemon/routes.go) asks only whether a reflector hears a switch of the rack. The switches test
the path (Selector.MayReachRack).

--control cuts no switch off.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.guests import receive_all
from harness.routed_guests import attach_port, create_guest, start_routed_fabric

POD_IP = "10.244.1.7"


def check_product(fabric, is_control):
    start_routed_fabric(fabric)
    client, server, router = create_guest(fabric, 11, 101), create_guest(fabric, 12, 102), create_guest(fabric, 13, 102)
    attach_port(fabric, client, 1, ip=client.ip)
    attach_port(fabric, server, 2, ip=server.ip, prefixes=["10.244.1.0/24"])
    attach_port(fabric, router, 1, ip=router.ip, prefixes=["0.0.0.0/0"])
    server.run_command(f"ip address add {POD_IP}/32 dev lo")
    sender, receiver = client.open_udp_socket(), server.open_udp_socket(9000)

    def has_delivery():
        receive_all(receiver, 0.01)
        for _ in range(10):
            sender.sendto(b"payload", (POD_IP, 9000))
        return len(receive_all(receiver, 0.2)) == 10

    require_condition(has_delivery, "the server gets the packets of its prefix")
    if not is_control:
        fabric.partition_nodes(["leaf-2"], ["rr-1", "rr-2"])
    time.sleep(5)
    for command in (f"locate {POD_IP}", f"trace {client.ip} {POD_IP}"):
        require_condition(has_delivery, "the server still gets the packets of its prefix")
        output = fabric.run_evpn(command + " -i inventory.yaml")[1]
        fabric.check_true(f"{command} names the receiver", server.mac in output and router.mac not in output, f"expected only {server.mac}")
    for name in ("rr-1", "leaf-1"):
        require_condition(has_delivery, "the server still gets the packets of its prefix")
        fabric.check_equal(f"routes in use at {name}", [route["prefix"] for route in fabric.call_api(name, "routes", {"ip": POD_IP})], ["10.244.1.0/24"])


run_scenario(check_product)
