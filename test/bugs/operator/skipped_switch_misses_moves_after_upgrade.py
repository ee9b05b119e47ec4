#!/usr/bin/env python3
"""A switch and a reflector that were down during the upgrade, and return with the previous release, miss no move silently."""
import time

from deployment import run_scenario, wait_until
from release import check_current_or_refused, install_binary, list_old_nodes, start_installed, start_mixed_fabric, wait_and_check_equal
from tap_guests import Flow, Guest

SKIPPED = ["rr-3", "leaf-1"]


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2, 3], 2: [3, 4], 3: [3, 4]}, reflector_count=3)
    start_mixed_fabric(deployment, deployment.list_nodes())
    sender, receiver = Guest(1).attach_device(deployment, 1), Guest(2).attach_device(deployment, 2)
    wait_until(lambda: sender.can_reach(receiver))
    deployment.stop_nodes(*SKIPPED)
    install_binary(deployment, deployment.binary, *deployment.processes, *SKIPPED * is_control)
    deployment.run_evpn("restart --all -i inventory.yaml", 1)
    start_installed(deployment, *SKIPPED)
    deployment.wait_until_settled()

    deployment.migrate_vm(receiver.mac, 2, 3)
    check_current_or_refused(deployment, "leaf-1", receiver.mac, 3)
    wait_until(lambda: sender.can_reach(receiver))
    deployment.check_equal("lost datagrams beside the skipped switch", measure_loss(sender, receiver), 0)

    install_binary(deployment, deployment.binary, *SKIPPED)
    deployment.check_equal("exit status of their restart", deployment.run_evpn("restart leaf-1 rr-3 --settle-timeout 15s -i inventory.yaml")[0], 0)
    deployment.check_equal("old nodes", list_old_nodes(deployment), [])
    wait_and_check_equal(deployment, "rack of the VM at leaf-1", lambda: deployment.get_rack(receiver.mac, "leaf-1"), 3)
    deployment.wait_until_settled()


def measure_loss(sender, receiver):
    time.sleep(1)
    flows = [Flow(sender, receiver), Flow(receiver, sender)]
    time.sleep(1)
    return sum(flow.stop_sending()["lost"] for flow in flows)


run_scenario(check_product)
