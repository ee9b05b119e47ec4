#!/usr/bin/env python3
"""R3: the calls of 8 clients at random reflectors are linearizable, as Porcupine decides (test/linearizability).

Meanwhile reflectors are killed, paused and cut off, and lose their disks. 'config apply' adds two, and 'retire' removes one.
Each 0.5 s the clients take two new names and four new VNIs, which keeps the search short. --control has one client, and no fault.
"""
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time

import harness
from harness.deployment import describe_reflector, require_condition, run_scenario
from harness.system import run_command
from harness.testbed import StatusError

GROUP_SECONDS, VNIS_PER_GROUP, FIRST_VNI = 0.5, 4, 1000
# A removal that has not reached every node fails, but says that it has taken effect.
ERROR_OUTCOMES = ("is in effect", "ok"), ("no such network", "not_found"), ("conflict:", "conflict")


def run_call(fabric, generator, group, node):
    operation = generator.choice(["create", "create", "add-subnet", "add-subnet", "remove-subnet", "delete"])
    name, index = f"{generator.choice('ab')}-{group}", generator.randrange(VNIS_PER_GROUP)
    call = {"group": group, "operation": operation, "network": name, "vni": FIRST_VNI + group * VNIS_PER_GROUP + index, "node": node}
    request = {"name" if operation == "create" else "network": name}
    request |= {"force": True} if operation in ("create", "add-subnet") else {}
    request |= {} if operation == "delete" else {"vni": call["vni"]}
    request |= {"gateways": [f"10.0.{index}.1/24"]} if operation == "add-subnet" else {}
    call["started_at"] = time.monotonic_ns()
    try:
        call |= {"outcome": "ok", "id": fabric.call_api(node, "networks/" + operation, request).get("id", "")}
    except (FileNotFoundError, ConnectionRefusedError):
        return None
    except (OSError, StatusError, ValueError, http.client.HTTPException) as error:
        call["outcome"] = next((outcome for text, outcome in ERROR_OUTCOMES if text in str(error)), "unknown")
    return call | {"ended_at": time.monotonic_ns()}


def list_claims(fabric, name):
    """Return each claim as (VNI, network, whether it is the L3 VNI)."""
    return sorted((entry["vni"], network["name"], entry is network) for network in fabric.call_api(name, "networks") or []
                  for entry in [network, *network["subnets"]])


def inject_faults(fabric, generator):
    for fault in generator.sample(["kill", "pause", "partition", "wipe", "kill-majority"], 5):
        names = generator.sample(fabric.list_nodes("reflectors"), len(fabric.inventory["reflectors"]))
        targets = names[:len(names) // 2 + 1] if fault == "kill-majority" else names[:1] if fault == "wipe" else names[:(len(names) - 1) // 2]
        if fault == "pause":
            for number in signal.SIGSTOP, signal.SIGCONT:
                for name in targets:
                    fabric.processes[name].send_signal(number)
                time.sleep(1.2)
        elif fault == "partition":
            fabric.partition_nodes(targets, names[len(targets):])
            time.sleep(1.5)
            run_command("nft flush ruleset")
        else:
            fabric.stop_nodes(*targets)
            if fault == "wipe":
                shutil.rmtree(fabric.get_path("state", targets[0]))
            time.sleep(generator.random())
            fabric.start_nodes(*targets)
        fabric.wait_until_settled()
        time.sleep(0.5)


def change_members(fabric, generator):
    inject_faults(fabric, generator)
    fabric.inventory["reflectors"] = fabric.inventory["reflectors"] + [describe_reflector(4), describe_reflector(5)]
    fabric.write_inventory()
    fabric.install_nodes("rr-4", "rr-5")
    fabric.start_nodes("rr-4", "rr-5")
    require_condition(lambda: fabric.get_status("rr-4") and fabric.get_status("rr-5"), "the new reflectors answer")
    fabric.run_evpn("config apply -i inventory.yaml", 0, True)
    fabric.wait_until_settled()
    inject_faults(fabric, generator)
    fabric.stop_nodes("rr-1")
    require_condition(lambda: fabric.run_evpn("retire rr-1 -i inventory.yaml", is_quiet=True)[0] == 0, "rr-1 is retired", 30)
    fabric.inventory["reflectors"] = fabric.inventory["reflectors"][1:]
    inject_faults(fabric, generator)


def check_product(fabric, is_control):
    checkout = os.path.join(os.path.dirname(os.path.realpath(harness.__file__)), "..", "..", "..")
    subprocess.run(["go", "build", "-buildvcs=false", "-o", fabric.get_path("checker"), "./test/linearizability"], cwd=checkout, check=True)
    fabric.build_inventory({1: [1], 2: [2]}, 3)
    fabric.start_fabric()
    fabric.api_timeout, history, is_finished, started_at = 5, [], threading.Event(), time.monotonic()

    def run_client():
        generator = random.Random()
        while not is_finished.wait(generator.random() * 0.02):
            node = "rr-1" if is_control else generator.choice(fabric.list_nodes("reflectors"))
            if call := run_call(fabric, generator, int((time.monotonic() - started_at) / GROUP_SECONDS), node):
                history.append(call)

    clients = [threading.Thread(target=run_client, daemon=True) for _ in range(1 if is_control else 8)]
    for client in clients:
        client.start()
    time.sleep(15) if is_control else change_members(fabric, random.Random())
    is_finished.set()
    for client in clients:
        client.join()
    names = fabric.list_nodes("reflectors")
    read_at = time.monotonic_ns()
    require_condition(lambda: all(list_claims(fabric, name) == list_claims(fabric, names[0]) for name in names), "the reflectors have equal networks")
    claims, outcomes = list_claims(fabric, names[0]), [call["outcome"] for call in history]
    fabric.check_equal("claims beyond the first of a VNI", len(claims) - len({claim[0] for claim in claims}), 0)
    for group in {call["group"] for call in history}:
        selected = {vni: {"network": name, "l3": is_l3} for vni, name, is_l3 in claims if (vni - FIRST_VNI) // VNIS_PER_GROUP == group}
        history.append({"group": group, "operation": "list", "claims": selected, "outcome": "ok", "started_at": read_at, "ended_at": time.monotonic_ns()})
    counts = {outcome: outcomes.count(outcome) for outcome in ("ok", "conflict", "not_found", "unknown")}
    fabric.check_true("at least 200 calls have succeeded, and few have no result", counts["ok"] >= max(200, 5 * counts["unknown"]), str(counts))
    result = subprocess.run([fabric.get_path("checker")], input="\n".join(map(json.dumps, history)), capture_output=True, text=True)
    print(result.stdout + result.stderr)
    fabric.check_equal("exit status of the checker", result.returncode, 0)


run_scenario(check_product)
