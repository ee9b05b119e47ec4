#!/usr/bin/env python3
"""B3, C14: an older location of an unmanaged VM overrides no newer one, also if 0e3c786 has deleted its MAC under a high sequence.

The steps are those of ../lifecycle/reused_high_sequence_misorders_moves.py, with an upgrade after the deletion. --control upgrades before the attach.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.release import start_mixed_fabric, upgrade_by_signal
from harness.system import run_command
from harness.testbed import VNI


def check_product(deployment, is_control):
    deployment.build_inventory({rack: [rack] for rack in (1, 2, 3, 4)})
    start_mixed_fabric(deployment, [] if is_control else ["racks-1"])
    for rack in (1, 2, 3, 4):
        deployment.attach_vm(rack, rack)
    mac = deployment.attach_vm(1, 9, sequence=str(1 << 62))
    deployment.detach_vm(1, mac)
    require_condition(lambda: deployment.get_rack(mac) is None, "the managed VM is withdrawn")
    upgrade_by_signal(deployment, "racks-1")
    deployment.wait_until_settled()
    deployment.attach_vm(1, 9, managed=False)
    time.sleep(1)

    deployment.partition_nodes(["rr-1", "leaf-1", "leaf-4"], ["rr-2", "leaf-2", "leaf-3"])
    time.sleep(4)
    for source, target in ((1, 4), (4, 1), (1, 2)):
        deployment.detach_vm(source, mac, migration=True)
        deployment.attach_vm(target, 9, managed=False, migration=True)
        time.sleep(1)
    last_change = deployment.call_api("rr-2", "changes", {"vni": VNI, "mac": mac})[0]
    run_command("nft delete table ip partition")
    time.sleep(5)
    changes = deployment.call_api("rr-2", "changes", {"vni": VNI, "mac": mac})
    racks = sorted({change["rack"] for change in changes[:changes.index(last_change) + 1]})
    deployment.check_equal("racks on rr-2 since the last move", racks, [2])


run_scenario(check_product)
