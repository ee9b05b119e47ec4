#!/usr/bin/env python3
"""O3: a backup has every durable address also while a reflector of the previous release is refused by its peers."""
import json
import re

from deployment import require_condition, run_scenario
from release import start_mixed_fabric


def list_backup_macs(deployment, name):
    """Restore the file name into a reflector without peers, and return its live addresses."""
    deployment.write_file("etc/rr-9.yaml", json.dumps({
        "router_id": "10.255.0.9", "asn": 65000, "fabric": "test", "listen": "127.0.10.9:1790", "allow": ["127.0.13.0/24"],
        "admin": deployment.get_path("run", "rr-9", "admin.sock"), "data_dir": deployment.get_path("state", "rr-9")}))
    address_count = int(re.search(r"Restored (\d+)", deployment.run_evpn(f"restore {name} --config etc/rr-9.yaml", 0)[1])[1])
    deployment.start_nodes("rr-9")
    require_condition(lambda: deployment.get_status("rr-9").get("addresses") == address_count, f"rr-9 has loaded {name}")
    return sorted(mac for _, mac in deployment.get_locations("rr-9"))


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2]}, reflector_count=3, fabric="test")
    start_mixed_fabric(deployment, [] if is_control else ["rr-3"])
    deleted_macs = [deployment.attach_vm(1, number) for number in (1, 2, 3)]
    require_condition(lambda: len(deployment.get_locations("rr-3")) == 3, "rr-3 has the first VMs")
    # A small sequence number needs a revision.
    live_macs = [deployment.attach_vm(1, number, sequence="1") for number in (4, 5)]
    require_condition(lambda: is_control or "peer_outdated" in deployment.list_reason_kinds("rr-1"), "rr-1 refuses rr-3")
    for mac in deleted_macs:
        deployment.detach_vm(1, mac)
    require_condition(lambda: all(len(deployment.get_locations(name)) == 2 for name in ("rr-1", "rr-2")), "the deletions have arrived")

    deployment.run_evpn("backup --output fabric.tar.gz -i inventory.yaml", 0)
    deployment.check_equal("addresses in the backup", list_backup_macs(deployment, "fabric.tar.gz"), live_macs)


run_scenario(check_product)
