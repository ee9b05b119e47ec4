#!/usr/bin/env python3
"""B3: "An older location never overrides a newer one, even after restarts." Default settings; no disk is lost, and no power.

While the reflector of a site is stopped, a VM of a large tenant segment moves, and another is deleted. The site's switch then joins that
segment, and gets both changes in its fill. The site restarts in a partition, and the switch serves the former rack and the deleted VM until the heal.

Cause: InstallFill (internal/edge/lookups.go) calls logSuccessors, while the join of a small table calls logTable. So the record log lacks
the moves and withdrawals of a fill. --control keeps the tenant segment below lookup_threshold.
"""
import contextlib
import time

from harness.recovery import MAC, REMOTE_IP, REMOTE_MAC, SECOND_IP, SECOND_MAC, build_static_vms, run_scenario
from harness.system import require_condition, wait_until
from harness.testbed import VNI, StatusError

SITE, OTHER_SITE = ["reflector-2", "switch-3"], ["reflector-1", "switch-1", "switch-2"]
EXPECTED_RACKS = [2, None]


def list_racks(fabric):
    """Return the racks of MAC and SECOND_MAC on switch-3, or None without a complete table. A query for one MAC would be a lookup."""
    with contextlib.suppress(OSError, StatusError):
        records = fabric.call_api("switch-3", "addresses", {"vni": VNI, "limit": 10000}) or []
        racks = {record["mac"]: record["rack"] for record in records if not record.get("withdrawn_at")}
        if REMOTE_MAC in racks:
            return [racks.get(MAC), racks.get(SECOND_MAC)]


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]}, 2)
    fabric.configs["rack-1"]["racks"][0]["vms"] = build_static_vms(4000 if is_control else 4200, lambda _: True)
    fabric.start_nodes()
    fabric.attach_durably(1, managed=True)
    fabric.attach_durably(1, SECOND_MAC, SECOND_IP, managed=True)
    fabric.stop_node("reflector-2")
    fabric.migrate_vm(1, 2)
    fabric.call_vm(1, "detach", SECOND_MAC)
    require_condition(lambda: fabric.get_rack(SECOND_MAC) is None, f"the withdrawal of {SECOND_MAC}")
    time.sleep(4)
    fabric.attach_durably(3, REMOTE_MAC, REMOTE_IP, managed=True)
    require_condition(lambda: list_racks(fabric) == EXPECTED_RACKS, "switch-3 has the move and the deletion", 20)
    time.sleep(1)
    fabric.stop_node("switch-3")
    fabric.drop_packets("sites", SITE, OTHER_SITE)
    fabric.start_without_waiting(*SITE)
    require_condition(lambda: list_racks(fabric), "switch-3 has a complete table", 20)
    time.sleep(3)
    fabric.check_equal("racks of the moved and the deleted VM on the restarted switch", list_racks(fabric), EXPECTED_RACKS)
    fabric.end_faults()
    fabric.check_true("switch-3 has both changes after the heal", wait_until(lambda: list_racks(fabric) == EXPECTED_RACKS, 10))


run_scenario(check_product)
