#!/usr/bin/env python3
"""A6, A7: a watcher's copy equals the VMs that are durable, or it has said that it is not synchronized.

Two sites are 150 ms apart. VMs are created, moved and deleted while the watcher's near reflector is cut off, while the watcher is cut off
with it, and while a reflector restarts, which loses the cursor. SEED in the environment selects other faults. --control has no fault.
"""
import json
import os
import random
import subprocess
import time

from harness import delay
from harness.deployment import run_scenario
from harness.system import require_condition, run_command, wait_until

FAULTS = ["cut off the near reflector", "cut off the near site", "restart the near reflector", "restart a distant reflector"]


def read_copy(deployment):
    events = map(json.loads, deployment.read_file("events.jsonl").split("\n")[:-1])
    racks_by_mac = {event["mac"]: None if event["withdrawn"] else event["rack"] for event in events}
    return {mac: rack for mac, rack in racks_by_mac.items() if rack}


def is_synchronized(deployment):
    return deployment.read_file("watch.log").strip().rpartition("\n")[2].startswith(("watching", "synchronized again"))


def check_product(deployment, is_control):
    generator, expected, numbers = random.Random(int(os.environ.get("SEED", "1"))), {}, iter(range(1, 250))
    deployment.build_inventory({1: [1, 2], 2: [1, 2]}, reflector_count=3)
    for entry in deployment.inventory["reflectors"][1:] + deployment.inventory["switches"]:
        entry["site"] = 1
    deployment.write_inventory()
    remote_names, get_host = [name for name in deployment.list_nodes() if name != "rr-1"], deployment.get_host
    # The watcher has the source address 127.0.0.1, and is in the site of rr-1.
    deployment.get_host = delay.get_ip = lambda name: "127.0.0.1" if name == "watcher" else get_host(name)
    delay.delay_between_sites([["watcher", "rr-1"], remote_names], 0.15)
    deployment.start_fabric()
    command = [deployment.binary, "watch", "--list", "--json", "-i", deployment.get_path("inventory.yaml"), "--certificate", deployment.get_path("pki", "operator-alice.pem")]
    with open(deployment.get_path("events.jsonl"), "w") as output, open(deployment.get_path("watch.log"), "w") as log:
        deployment.processes["watch"] = subprocess.Popen(command, stdout=output, stderr=log)
    require_condition(lambda: is_synchronized(deployment), "the watcher has listed")

    def change_vms():
        for _ in range(3):
            rack = generator.choice([1, 2])
            expected[deployment.attach_vm(rack, next(numbers))] = rack
        moved, deleted = generator.sample(sorted(expected), 2)
        key = {"rack": expected[moved], "vni": 100, "mac": moved}
        offer = deployment.call_api(f"racks-{expected[moved]}", "vm/detach", {**key, "migration": True})
        expected[moved] = 3 - expected[moved]
        deployment.call_api(f"racks-{expected[moved]}", "vm/attach", {**offer, "rack": expected[moved]})
        deployment.detach_vm(expected.pop(deleted), deleted)

    for fault in generator.sample(FAULTS, len(FAULTS)):
        restarted = {FAULTS[2]: "rr-1", FAULTS[3]: generator.choice(["rr-2", "rr-3"])}.get(fault)
        if restarted and not is_control:
            deployment.stop_nodes(restarted)
        elif not is_control:
            deployment.partition_nodes(["rr-1"] + ["watcher"] * (fault == FAULTS[1]), remote_names)
        change_vms()
        # A silent reflector counts as lost after 3 s.
        time.sleep(4)
        deployment.check_true(f"{fault}: the copy is right, or the watcher says that it may not be", read_copy(deployment) == expected or not is_synchronized(deployment))
        if fault != FAULTS[1]:
            deployment.check_true(f"{fault}: the watcher finds the changes", wait_until(lambda: read_copy(deployment) == expected, 3), deployment.read_file("watch.log"))
        run_command("nft flush ruleset")
        if restarted and not is_control:
            deployment.start_nodes(restarted)
        change_vms()
        is_right = wait_until(lambda: read_copy(deployment) == expected and is_synchronized(deployment), 30)
        deployment.check_true(f"{fault}: the copy is right and synchronized after the repair", is_right, deployment.read_file("watch.log"))


run_scenario(check_product)
