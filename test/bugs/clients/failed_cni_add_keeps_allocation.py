#!/usr/bin/env python3
"""A12: after an error, CNI ADD leaves no port, veth or allocation.

While the rack process is stopped, each ADD fails and keeps its IP, although its attach was never sent. The cleanup is deletePort
(plugins/evpn-cni/main.go), which skips the IPAM's DEL after any error of the detach.
--control makes the same ADDs fail by a too large MTU, with the rack process running.
"""
from harness.connectors import Container, list_allocated_ips
from harness.fabric import run_scenario


def check_product(fabric, is_control):
    fabric.build_configs({1: [1]})
    fabric.start_nodes()
    ipam = {"type": "host-local", "dataDir": fabric.get_path("ipam"), "ranges": [[{"subnet": "10.1.0.0/24", "rangeStart": "10.1.0.2", "rangeEnd": "10.1.0.5"}]]}
    if not is_control:
        fabric.stop_node("rack-1")
    for index in range(4):
        status, output = Container(fabric, f"attempt{index}", 1, ipam).run_cni("ADD", mtu=9000 if is_control else 1390)
        if status == 0:
            raise RuntimeError(f"ADD has succeeded, expected an error: {output}")
    if not is_control:
        fabric.start_node("rack-1")
    fabric.wait_until_settled("rack-1")
    fabric.check_equal("allocations after 4 failed ADDs", list_allocated_ips(fabric), [])
    status, output = Container(fabric, "next", 1, ipam).run_cni("ADD")
    fabric.check_true("the next ADD succeeds", status == 0, output)


run_scenario(check_product)
