#!/usr/bin/env python3
"""O5: a reflector of 0e3c786 serves its own backup after the new binary has restored it, as in the rollback of an upgrade.

No node ever runs the new binary, so the store has no revision. --control restores with the binary of 0e3c786.
"""
import shutil

from deployment import require_condition, run_scenario
from release import get_release, start_installed, start_mixed_fabric


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1], 2: [2]})
    start_mixed_fabric(deployment, deployment.list_nodes())
    mac = deployment.attach_vm(1, 1)
    deployment.run_evpn("backup --output fabric.tar.gz -i inventory.yaml", 0)
    deployment.stop_nodes(*deployment.list_nodes())
    shutil.rmtree(deployment.get_path("state"))
    deployment.run_evpn("restore fabric.tar.gz --config etc/rr-1.yaml", 0, binary=get_release() if is_control else None)
    start_installed(deployment, "rr-1")
    require_condition(lambda: deployment.get_status("rr-1"), "rr-1 answers")
    start_installed(deployment, "rr-2", "leaf-2", "racks-2")
    require_condition(lambda: deployment.get_status("rr-1").get("serving"), "rr-1 serves", 30)
    print(*[line for line in deployment.read_file("rr-1.log").splitlines() if "level=INFO" not in line], sep="\n")
    deployment.check_equal("rack of the restored address", deployment.get_rack(mac), 1)


run_scenario(check_product)
