#!/usr/bin/env python3
"""The result of CNI ADD keeps the interfaces and IPs of an earlier plug-in in the chain.

Source: section 2 of the CNI specification, ADD: a plug-in that is supplied a prevResult MUST pass it through or modify it.
Cause: network.addPort (plugins/evpn-cni/main.go) prints the IPAM's result with its own two interfaces, and never reads PrevResult.
The runtime and every later plug-in then know nothing of the earlier interface.
--control swaps the two plug-ins.
It needs containernetworking-plugins.
"""
from harness.deployment import run_scenario
from harness.routed_guests import CNIRuntime, Container, start_routed_fabric


def check_product(fabric, is_control):
    start_routed_fabric(fabric)
    runtime, container, loopback = CNIRuntime(fabric), Container(fabric, 1), {"type": "loopback"}
    plugins = [runtime.describe_plugin(1, 101), loopback] if is_control else [loopback, runtime.describe_plugin(1, 101)]
    first_status, first_result = runtime.invoke_plugin("ADD", plugins[0], container)
    second_status, second_result = runtime.invoke_plugin("ADD", plugins[1], container, prevResult=first_result)
    if first_status != 0 or second_status != 0:
        raise RuntimeError(f"ADD has failed: {first_result}, {second_result}")
    for list_name, key in (("interfaces", "name"), ("ips", "address")):
        missing_values = {entry[key] for entry in first_result[list_name]} - {entry[key] for entry in second_result[list_name]}
        fabric.check_equal(f"{list_name} of prevResult that the result lacks", sorted(missing_values), [])


run_scenario(check_product)
