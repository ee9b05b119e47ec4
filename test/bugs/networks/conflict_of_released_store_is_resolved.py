#!/usr/bin/env python3
"""R4: a store of 0.4 that has a VNI in two networks, and overlapping subnets, opens whole. Both conflicts end with one removal each.

test/testdata/record_conflict.py wrote the files. The backup is checked too, unless --control is given.
"""
import json
import os
import shutil
import subprocess

import harness
from harness.fabric import run_scenario
from harness.routing import start_guest
from harness.system import wait_until

FIXTURE = os.path.join(os.path.dirname(os.path.realpath(harness.__file__)), "../../testdata/conflict-2e9e2cc1")


def check_networks(fabric, source):
    with open(f"{FIXTURE}/networks.json") as file:
        expected = json.load(file)
    fabric.start_nodes()
    for name in "reflector-1", "reflector-2", "switch-1":
        fabric.check_equal(f"networks of {name} from the {source}", fabric.call_api(name, "networks"), expected)


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]}, reflector_count=2)
    if not is_control:
        subprocess.run([fabric.binary, "restore", f"{FIXTURE}/backup.tar.gz", "--config", fabric.write_config("reflector-1")], check=True)
        check_networks(fabric, "backup")
        fabric.stop_nodes(*fabric.configs)
        for number in 1, 2:
            shutil.rmtree(fabric.get_path(f"data-{number}"))
    shutil.copytree(f"{FIXTURE}/store", fabric.get_path("data-1"))
    check_networks(fabric, "store")
    client = start_guest(fabric, 11, 1, 101, "10.0.1.11")
    for server, removal in ((start_guest(fabric, 12, 2, 102, "10.0.2.12"), {"network": "red", "vni": 102}),
                            (start_guest(fabric, 13, 2, 103, "10.0.3.13"), {"network": "blue", "vni": 104})):
        fabric.check_equal(f"replies of {server.ip} during its conflict", client.count_ping_replies(server.ip, 2), 0)
        fabric.call_api("reflector-2", "networks/remove-subnet", removal)
        fabric.check_true(f"{server.ip} replies after the removal", wait_until(lambda: client.count_ping_replies(server.ip, 1) == 1, 10))


run_scenario(check_product)
