#!/usr/bin/env python3
"""O3: under moves, churn and reflector restarts, each of 100 backups fails and keeps the earlier file, or has every durable address."""
import concurrent.futures
import contextlib
import itertools
import json
import random
import re
import shutil
import threading
import time

from harness.deployment import require_condition, run_scenario
from harness.testbed import VNI

BACKUP_COUNT, RACKS, SEED = 100, (1, 2, 3), 1


class Workload:
    """Creates, moves and deletes VMs. durable has the sequence number of each VM's last durable stay."""

    def __init__(self, deployment):
        self.deployment, self.random, self.lock = deployment, random.Random(SEED), threading.Lock()
        self.racks, self.durable, self.deleted, self.numbers = {}, {}, set(), itertools.count(1)

    def wait_for_vm(self, rack, mac):
        self.racks[mac] = rack
        vm = self.deployment.call_api(f"racks-{rack}", "vm/wait", {"rack": rack, "vni": VNI, "mac": mac, "timeout_s": 15})
        if vm["state"] == "durable":
            with self.lock:
                self.durable[mac] = int(vm["sequence"])

    def change_vm(self):
        action, target = self.random.choice(["create", "create", "move", "move", "delete"]), self.random.choice(RACKS)
        if action == "create" or len(self.racks) < 10:
            self.wait_for_vm(target, self.deployment.attach_vm(target, next(self.numbers), False))
            return
        mac = self.random.choice(sorted(self.racks))
        if action == "delete":
            with self.lock:
                self.deleted.add(mac)
            self.deployment.detach_vm(self.racks.pop(mac), mac)
        elif target != self.racks[mac]:
            request = self.deployment.detach_vm(self.racks[mac], mac, migration=True)
            self.deployment.call_api(f"racks-{target}", "vm/attach", {**request, "rack": target})
            self.wait_for_vm(target, mac)


@contextlib.contextmanager
def repeat_in_thread(action):
    is_stopped, errors = threading.Event(), []

    def repeat_action():
        try:
            while not is_stopped.is_set():
                action()
        except Exception as error:
            errors.append(error)

    thread = threading.Thread(target=repeat_action)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()
    if errors:
        raise errors[0]


def read_backup(deployment, name):
    """Restore the file into a reflector without peers, and return the sequence number of each live address."""
    shutil.rmtree(deployment.get_path("state", "rr-9"), ignore_errors=True)
    count = int(re.search(r"Restored (\d+)", deployment.run_evpn(f"restore {name} --config etc/rr-9.yaml", 0, True)[1])[1])
    deployment.start_nodes("rr-9")
    require_condition(lambda: deployment.get_status("rr-9").get("addresses") == count, f"rr-9 has loaded {name}")
    records = deployment.call_api("rr-9", "addresses", {"limit": 100000}) or []
    deployment.stop_nodes("rr-9")
    return {record["mac"]: int(record["sequence"]) for record in records if not record.get("withdrawn_at")}


def check_product(deployment, is_control):
    deployment.build_inventory({rack: [2 * rack - 1, 2 * rack] for rack in RACKS}, reflector_count=4, fabric="test")
    deployment.start_fabric()
    deployment.write_file("etc/rr-9.yaml", json.dumps({
        "router_id": "10.255.0.9", "asn": 65000, "fabric": "test", "listen": "127.0.10.9:1790", "allow": ["127.0.13.0/24"],
        "admin": deployment.get_path("run", "rr-9", "admin.sock"), "data_dir": deployment.get_path("state", "rr-9")}))
    workload, fault_random, expectations = Workload(deployment), random.Random(SEED), {}

    def run_backup(index):
        name = f"{index}.tar.gz"
        time.sleep(0.1)
        deployment.write_file(name, "earlier")
        with workload.lock:
            durable = dict(workload.durable)
        # Every other backup names its reflector, so that it also meets one that has just restarted.
        source = f"rr-{index // 2 % 4 + 1}" if index % 2 else ""
        if deployment.run_evpn(f"backup {source} --output {name} -i inventory.yaml", is_quiet=True)[0] != 0:
            deployment.check_equal(f"content of {name} after a failure", deployment.read_file(name), "earlier")
            return
        with workload.lock:
            expectations[name] = {mac: sequence for mac, sequence in durable.items() if mac not in workload.deleted}

    # A node dies with the thread that has started it, so the main thread restarts the reflectors.
    restart_count = 0
    with repeat_in_thread(workload.change_vm), concurrent.futures.ThreadPoolExecutor(1) as executor:
        backups = [executor.submit(run_backup, index) for index in range(BACKUP_COUNT)]
        while not is_control and concurrent.futures.wait(backups, fault_random.uniform(0.3, 1.5)).not_done:
            name = f"rr-{fault_random.randint(1, 4)}"
            deployment.stop_nodes(name)
            time.sleep(fault_random.uniform(0, 0.5))
            deployment.start_nodes(name)
            restart_count += 1
        for backup in backups:
            backup.result()
    deployment.stop_nodes(*deployment.list_nodes())

    print(f"{len(expectations)} of {BACKUP_COUNT} backups succeeded, with {restart_count} restarts and {len(workload.durable)} VMs")
    deployment.check_true("most backups succeed", len(expectations) > BACKUP_COUNT / 2, len(expectations))
    for name, expected in expectations.items():
        restored = read_backup(deployment, name)
        deployment.check_equal(f"durable stays that {name} lacks", [mac for mac, sequence in expected.items() if restored.get(mac, 0) < sequence], [])


run_scenario(check_product)
