#!/usr/bin/env python3
"""O3: during a partition, 'backup' writes every durable address or refuses, also after a reflector has restarted."""
import re
import time

from harness.deployment import require_condition, run_scenario


def count_backup_addresses(deployment, name):
    """Restore fabric.tar.gz into the new data directory name, and return its number of addresses."""
    settings = re.sub(r"data_dir: .*", f"data_dir: {deployment.get_path(name)}", deployment.read_file("etc/rr-1.yaml"))
    deployment.write_file(name + ".yaml", settings)
    output = deployment.run_evpn(f"restore fabric.tar.gz --config {name}.yaml", 0)[1]
    return int(re.search(r"Restored (\d+) addresses", output)[1])


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [3, 4]}, reflector_count=3)
    deployment.inventory["reflectors"][2]["site"] = 1
    for entry in deployment.inventory["switches"][:2]:
        entry["reflectors"] = ["rr-1", "rr-2"]
    for entry in deployment.inventory["switches"][2:]:
        entry.update(site=1, reflectors=["rr-3", "rr-1"])
    deployment.write_inventory()
    deployment.start_fabric()
    deployment.attach_vm(1, 1)
    deployment.attach_vm(2, 2)

    deployment.partition_nodes(["rr-1", "rr-2", "leaf-1", "leaf-2", "racks-1"], ["rr-3", "leaf-3", "leaf-4", "racks-2"])
    time.sleep(1)
    for number in range(10, 20):
        deployment.attach_vm(1, number)
    if not is_control:
        deployment.stop_nodes("rr-3")
        deployment.start_nodes("rr-3")
    require_condition(lambda: deployment.get_status("rr-3").get("serving"), "rr-3 serves")

    for index, target in enumerate(("-i inventory.yaml", "--admin run/rr-3/admin.sock")):
        exit_status = deployment.run_evpn("backup --output fabric.tar.gz " + target)[0]
        if exit_status == 0:
            deployment.check_equal(f"backup {target} exits 0: addresses in the file", count_backup_addresses(deployment, f"restored-{index}"), 12)
        else:
            deployment.check_equal(f"exit status of the refused backup {target}", exit_status, 2)


run_scenario(check_product)
