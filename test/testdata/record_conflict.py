#!/usr/bin/env python3
"""record_conflict.py BINARY saves a store and a backup with conflicts in conflict-2e9e2cc1. BINARY is that commit's, which has no quorum. It needs root."""
import json
import os
import shutil
import subprocess
import sys
import time

DIRECTORY = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(DIRECTORY, "../bugs"))
from harness.fabric import Fabric
from harness.routing import create_network


def record_files(fabric: Fabric, _: bool) -> None:
    fabric.build_configs({1: [1], 2: [2]}, reflector_count=2)
    fabric.start_nodes()
    create_network(fabric, "blue", 5001, {101: "10.0.1.1/24"})
    create_network(fabric, "red", 5002, {})
    fabric.set_drop_rules(["ip saddr 127.0.0.2 ip daddr != 127.0.0.2", "ip daddr 127.0.0.2 ip saddr != 127.0.0.2"])
    time.sleep(5)
    for reflector, network, vni, number in (1, "blue", 102, 2), (2, "red", 102, 2), (1, "blue", 103, 3), (2, "blue", 104, 3):
        fabric.call_api(f"reflector-{reflector}", "networks/add-subnet", {"network": network, "vni": vni, "gateways": [f"10.0.{number}.1/24"]})
    fabric.set_drop_rules([])
    fabric.wait_until_settled(*fabric.configs)
    time.sleep(3)
    output_directory = os.path.join(DIRECTORY, "conflict-2e9e2cc1")
    shutil.rmtree(output_directory, ignore_errors=True)
    os.mkdir(output_directory)
    subprocess.run([fabric.binary, "backup", "10.255.0.1", "--output", f"{output_directory}/backup.tar.gz", "--admin", fabric.directory], check=True)
    with open(f"{output_directory}/networks.json", "w") as file:
        json.dump(fabric.call_api("reflector-1", "networks"), file)
    fabric.stop_nodes("reflector-1")
    shutil.copytree(fabric.get_path("data-1"), f"{output_directory}/store", ignore=shutil.ignore_patterns("LOCK"))


Fabric.run_scenario(record_files)
