#!/usr/bin/env python3
"""O14: 'restart --all --admin' on one machine does not upgrade its rack process before the switches and reflectors of another.

--control uses the inventory instead of the sockets.
"""
import time

from deployment import run_scenario
from release import install_binary, list_old_nodes, start_mixed_fabric

MACHINES = ["rr-1", "leaf-1", "racks-1"], ["rr-2", "leaf-2"]


def format_admin_flags(names):
    return " ".join(f"--admin run/{name}/admin.sock" for name in names)


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]})
    start_mixed_fabric(deployment, deployment.list_nodes())
    install_binary(deployment, deployment.binary, *MACHINES[0])
    deployment.run_evpn(f"restart {' '.join(MACHINES[0])} -i inventory.yaml" if is_control else "restart --all " + format_admin_flags(MACHINES[0]))
    deployment.detach_vm(1, deployment.attach_vm(1, 1, sequence="1"))
    time.sleep(1)
    deployment.check_equal("reasons of rr-1", deployment.list_reason_kinds("rr-1"), [])

    install_binary(deployment, deployment.binary, *MACHINES[1])
    status = deployment.run_evpn("restart --all --settle-timeout 10s " + format_admin_flags(MACHINES[1]))[0]
    deployment.check_equal("exit status on the second machine", status, 0)
    deployment.run_evpn("restart racks-1 --force " + format_admin_flags(MACHINES[0]))
    deployment.check_equal("nodes of the previous release", list_old_nodes(deployment), [])


run_scenario(check_product)
