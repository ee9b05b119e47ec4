#!/usr/bin/env python3
"""B3, C21: a switch that has the deletion of an address does not take that address back.

reflector-2 is cut off while some managed VMs are deleted. The switches are then cut off for longer than tombstone_retention.
reflector-1, the VMs' rack and its switch fail, and reflector-1 is removed from the mesh, as a retirement does. At the heal each
switch replaces its tombstone by the live record, and every node keeps that.

Cause: only a later process of the same reflector holds the watermark for its switches (replica/server_predecessor.go).
Reflector.replaceMembers deletes the Adjacency that lists them. --control starts reflector-1 with an empty disk instead.
"""
import time

from harness.recovery import run_scenario
from harness.tombstones import ADDRESS_TIMEOUT_SECONDS, RETENTION_SECONDS, isolate_tombstones, list_live_vnis


def check_product(fabric, is_control):
    isolate_tombstones(fabric)
    if is_control:
        fabric.replace_disk(1)
        fabric.start_node("reflector-1")
    else:
        fabric.configs["reflector-2"]["mesh"] = []
        fabric.apply_config("reflector-2")
    fabric.restore_packets("mesh")
    time.sleep(5 * RETENTION_SECONDS)
    if list_live_vnis(fabric):
        raise RuntimeError("a switch has a deleted address before the heal")
    fabric.restore_packets("sessions")
    time.sleep(5 * ADDRESS_TIMEOUT_SECONDS)
    for name in None, "reflector-2":
        fabric.check_equal(f"VNIs with the deleted address on {name or 'the switches'}, 5 address timeouts after the heal", list_live_vnis(fabric, name), [])


run_scenario(check_product)
