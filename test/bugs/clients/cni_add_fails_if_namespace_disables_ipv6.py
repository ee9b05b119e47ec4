#!/usr/bin/env python3
"""CNI ADD assigns the IPAM's IPv6 address in a namespace whose runtime has set disable_ipv6, as Docker does for a sandbox without IPv6.

Source: docs/integrations.md: ipam is "any IPAM plug-in"; section 4 of the CNI specification makes the main plug-in apply its result.
The reference plug-ins enable IPv6 on the interface first, and the script confirms that with ptp.
Cause: container.applyResult (plugins/evpn-cni/container.go) adds the address without clearing net.ipv6.conf.IFNAME.disable_ipv6, so the
kernel returns EACCES, and no dual-stack container of such a runtime starts.
--control leaves IPv6 enabled.
It needs containernetworking-plugins.
"""
from harness.deployment import run_scenario
from harness.routed_guests import CNIRuntime, Container, require_ping, start_routed_fabric


def check_product(fabric, is_control):
    def add_container(plugin, number):
        container = Container(fabric, number)
        container.set_sysctl("ipv6/conf/all/disable_ipv6", int(not is_control))
        return container, *runtime.add_container([plugin], container)

    start_routed_fabric(fabric)
    runtime = CNIRuntime(fabric)
    plugin = runtime.describe_plugin(1, 101)
    plugin["ipam"]["ranges"].append([{"subnet": "fd00:1::/64", "gateway": "fd00:1::1"}])
    _, status, output = add_container({"type": "ptp", "ipam": plugin["ipam"]}, 1)
    if status != 0:
        raise RuntimeError(f"ADD of ptp has failed: {output}")
    container, status, output = add_container(plugin, 2)
    fabric.check_true("ADD succeeds", status == 0, output.get("msg", ""))
    if status == 0:
        require_ping(container, "fd00:1::1")


run_scenario(check_product)
