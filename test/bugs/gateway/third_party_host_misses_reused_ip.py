#!/usr/bin/env python3
"""A host behind a third-party switch follows an IP from a deleted VM to a new one (H17, X9).

A managed VM is deleted, and another gets its IP. The switches announce the new owner to their racks, but nobody does to FRR's
hosts, which send to the deleted MAC until their own neighbor entries have expired.
--control attaches the new VM unmanaged, so that its rack floods a gratuitous ARP.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition, wait_until
from harness.testbed import VNI
from harness.thirdparty import BridgedHost, FRRSwitch, build_underlay


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [1, 2]}, gateway={"segments": [VNI], "vteps": [{"address": "192.0.2.20", "rack": 900}]})
    build_underlay(fabric)
    fabric.start_nodes()
    frr = FRRSwitch(fabric, 20)
    deleted, replacement = Guest(fabric, 1).attach_and_wait(1, managed=True), Guest(fabric, 2, has_ipv4=False)
    peers = {"a VM of another rack": Guest(fabric, 3).attach_and_wait(2, managed=True), "the host behind FRR": BridgedHost(frr, 4)}
    # This VM keeps the routes of rack 1 exported.
    fabric.attach_durable_vm(1, 5, managed=True)
    for name, peer in peers.items():
        require_condition(lambda: peer.count_ping_replies(deleted.ip) == 10, f"{name} reaches the first VM", 30)
    deleted.detach_from_rack()
    replacement.ip = deleted.ip
    replacement.run_command(f"ip address add {replacement.ip}/24 dev eth0")
    replacement.attach_and_wait(1, managed=not is_control)
    attached_at = time.monotonic()
    for name, peer in peers.items():
        wait_until(lambda: peer.count_ping_replies(replacement.ip, 1), 60)
        delay = time.monotonic() - attached_at
        fabric.check_true(f"{name} reaches the new VM within 5 s", delay < 5, f"{delay:.1f} s")


run_scenario(check_product)
