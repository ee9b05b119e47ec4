#!/usr/bin/env python3
"""During the quarantine of one tenant segment, the VMs of other tenant segments become durable (L22, docs/mesh.md: "are unaffected").

A switch sends the routes of all tenant segments in one batch per Barrier. Barriers.ReceiveBarrier (internal/replication/durability/barriers.go)
never answers a batch that has a quarantined route, and advertiser.resendOldest (internal/edge/feeds/advertise.go) repeats that batch
unchanged. The rack's further announcements start no new route, so the other VMs of the batch stay pending.

--control attaches the same VMs, but none in the tenant segment that crashes the reflectors.
"""
import concurrent.futures
import time

from harness.quarantine import POISON_VNI, run_scenario
from harness.system import wait_until

REFLECTORS, VNI, HEALTHY_VNI, PAIR_COUNT = ["reflector-1", "reflector-2"], 100, 200, 20


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]}, 2)
    fabric.enable_poison(*REFLECTORS)
    fabric.start_nodes()
    fabric.attach_durable_vm(1, 1, managed=True)
    second_vni = HEALTHY_VNI if is_control else POISON_VNI
    fabric.attach_numbered_vm(1, 2, second_vni)
    if not is_control:
        fabric.restart_until_quarantined(*REFLECTORS)
    time.sleep(5)
    fabric.attach_durable_vm(1, 3, managed=True)

    # Two tenants start VMs in one rack at the same time.
    with concurrent.futures.ThreadPoolExecutor(PAIR_COUNT) as executor:
        macs = list(executor.map(lambda index: fabric.attach_numbered_vm(1, 100 + index, VNI if index % 2 else second_vni), range(2 * PAIR_COUNT)))[1::2]

    def list_pending():
        return [mac for mac in macs if fabric.get_vm_state(1, mac) != "durable"]
    wait_until(lambda: not list_pending(), 40, 0.2)
    fabric.check_equal(f"VMs of VNI {VNI}, of {PAIR_COUNT}, that are not durable after 40 s", len(list_pending()), 0)


run_scenario(check_product)
