#!/usr/bin/env python3
"""The reference plug-in bandwidth can follow evpn-cni in a chain, which is how Kubernetes applies kubernetes.io/egress-bandwidth.

Source: section 3 of the CNI specification (chains). docs/hosts.md: "The redirection is the last tc filter, so a hypervisor's
filters, such as libvirt's rate limit, apply". docs/integrations.md names no incompatible plug-in.
Cause: redirectByFilter (internal/sys/tap/filters.go) has added the ingress qdisc of the host's veth when ADD of evpn-cni returns,
and bandwidth fails if that exists. So a container with an egress limit never starts, and evpn-cni has no key for the port's own rate.
--control limits only the other direction.
It needs containernetworking-plugins.
"""
from harness.deployment import run_scenario
from harness.routed_guests import CNIRuntime, Container, require_ping, start_routed_fabric


def check_product(fabric, is_control):
    start_routed_fabric(fabric)
    runtime, container, direction = CNIRuntime(fabric), Container(fabric, 1), "ingress" if is_control else "egress"
    limits = {direction + "Rate": 10_000_000, direction + "Burst": 1_000_000}
    status, output = runtime.add_container([runtime.describe_plugin(1, 101), {"type": "bandwidth", "runtimeConfig": {"bandwidth": limits}}], container)
    fabric.check_true(f"ADD of the chain with {limits} succeeds", status == 0, output.get("msg", ""))
    if status == 0:
        require_ping(container, "10.0.1.1")


run_scenario(check_product)
