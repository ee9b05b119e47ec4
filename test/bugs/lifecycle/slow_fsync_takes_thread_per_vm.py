#!/usr/bin/env python3
"""A rack process has a bounded thread count while its configured VMs change, and fsync takes 1 s. --control adds no delay. Needs strace."""
import os
import time

from harness.deployment import format_ip, run_scenario
from harness.fabric import format_mac
from harness.testbed import VNI

VM_COUNT, MAX_THREAD_COUNT = 3000, 500


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]})
    source, target = (process["racks"][0] for process in deployment.inventory["rack_processes"])
    source["vms"] = [{"vni": VNI, "mac": format_mac(n), "ip": format_ip(n), "managed": True} for n in range(1, VM_COUNT + 1)]
    deployment.write_inventory()
    deployment.install_nodes(*deployment.list_nodes())
    injection = "" if is_control else "-e inject=fsync:delay_exit=1s"
    deployment.write_file("traced", f'#!/bin/sh\nexec strace -D -f --seccomp-bpf -o /dev/null -e trace=fsync {injection} {deployment.binary} "$@"\n')
    os.chmod(deployment.get_path("traced"), 0o755)
    deployment.start_nodes("racks-1", binary=deployment.get_path("traced"))
    deployment.start_nodes(*deployment.list_nodes("reflectors", "switches"), "racks-2")
    deployment.wait_until_settled()
    target["vms"] = source.pop("vms")
    deployment.write_inventory()
    deployment.run_evpn("config apply -i inventory.yaml", 1)
    restart = deployment.start_evpn("restart racks-2 -i inventory.yaml")
    deployment.cleanups.callback(restart.kill)
    thread_count = 0
    for _ in range(80):
        time.sleep(0.1)
        thread_count = max(thread_count, len(os.listdir(f"/proc/{deployment.processes['racks-1'].pid}/task")))
    deployment.check_true("threads of racks-1", thread_count <= MAX_THREAD_COUNT, f"expected at most {MAX_THREAD_COUNT}, got {thread_count}")


run_scenario(check_product)
