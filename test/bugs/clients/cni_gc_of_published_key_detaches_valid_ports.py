#!/usr/bin/env python3
"""CNI GC keeps the ports that the runtime lists under cni.dev/attachments.

Source: the tag spec-v1.1.0 of the CNI specification, sections 2 and 3, names the list so. A later edit renamed it to
cni.dev/valid-attachments without a new version, and libcni sends both. So only a runtime without libcni is affected.
Cause: network.collectPorts (plugins/evpn-cni/main.go) reads only the later key, and takes its absence for an empty list. It
detaches every running container of the network, deletes their interfaces, and succeeds.
--control uses the later key.
"""
from harness.deployment import run_scenario
from harness.routed_guests import CNIRuntime, Container, start_routed_fabric


def check_product(fabric, is_control):
    start_routed_fabric(fabric)
    runtime, containers = CNIRuntime(fabric, "1.1.0"), [Container(fabric, number) for number in (1, 2)]
    plugin = runtime.describe_plugin(1, 101, ipam={})
    for container in containers:
        status, output = runtime.add_container([plugin], container)
        if status != 0:
            raise RuntimeError(f"ADD has failed: {output}")
    attachments = [{"containerID": container.container_id, "ifname": "eth0"} for container in containers]
    print("GC returns", runtime.invoke_plugin("GC", plugin, **{"cni.dev/valid-attachments" if is_control else "cni.dev/attachments": attachments}))
    fabric.check_equal("ports after GC", len(fabric.call_api("racks-1", "vm/list") or []), len(containers))


run_scenario(check_product)
