#!/usr/bin/env python3
"""S15: 1,100 connections without an OPEN must not stop a reflector that has 1,024 descriptors."""

import resource

import socket
import time

from harness.deployment import run_scenario
from harness.testbed import VNI


def run_checks(deployment, is_control):
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    deployment.build_inventory({1: [1]}, 1)
    deployment.start_fabric()
    resource.prlimit(deployment.processes["rr-1"].pid, resource.RLIMIT_NOFILE, (1024, 1024))
    connections = [socket.create_connection(("127.0.10.1", 1790), 3, ("127.0.11.1", 0)) for _ in range(500 if is_control else 1100)]
    time.sleep(2)
    mac = deployment.attach_vm(1, 1, False)
    state = deployment.call_api("racks-1", "vm/wait", {"rack": 1, "vni": VNI, "mac": mac, "timeout_s": 6})["state"]
    deployment.check_equal(f"VM state with {len(connections)} idle connections", state, "durable")
    print(deployment.read_file("rr-1.log")[-700:])


run_scenario(run_checks)
