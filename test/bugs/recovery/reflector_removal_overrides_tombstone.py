#!/usr/bin/env python3
"""B3, C21: a switch that has the deletion of an address does not take that address back.

reflector-2 is cut off while some managed VMs are deleted. The switches are then cut off for longer than tombstone_retention.
reflector-1, the VMs' rack and its switch fail, and reflector-1 is removed from the mesh, as a retirement does. At the heal each
switch replaces its tombstone by the live record, and every node keeps that.

Cause: only a later process of the same reflector holds the watermark for its switches (replica/server_predecessor.go).
Reflector.replaceMembers deletes the Adjacency that lists them. --control starts reflector-1 with an empty disk instead.
"""
import time

from harness.recovery import IP, MAC, REFLECTORS, REMOTE_IP, REMOTE_MAC, run_scenario
from harness.system import require_condition

RETENTION_SECONDS, ADDRESS_TIMEOUT_SECONDS = 3, 4
# Rack N has switch N, which imports the VNI 100 + N. Rack 1 has the deleted VMs.
OBSERVING_RACKS = range(2, 10)
SWITCHES = [f"switch-{number}" for number in (1, *OBSERVING_RACKS)]


def check_product(fabric, is_control):
    def list_live_vnis(name=None):
        return [100 + rack for rack in OBSERVING_RACKS if fabric.get_rack(MAC, name or f"switch-{rack}", 100 + rack)]

    fabric.build_configs({number: [number] for number in (1, *OBSERVING_RACKS)}, 2, {"address_timeout": f"{ADDRESS_TIMEOUT_SECONDS}s"},
                         {"tombstone_retention": f"{RETENTION_SECONDS}s"})
    fabric.start_nodes()
    for rack in OBSERVING_RACKS:
        for location, mac, ip in (rack, REMOTE_MAC, REMOTE_IP), (1, MAC, IP):
            fabric.attach_vm(location, vni=100 + rack, mac=mac, ip=ip, managed=True)
            fabric.wait_until_durable(location, mac, vni=100 + rack)
    time.sleep(2 * RETENTION_SECONDS)
    fabric.drop_packets("mesh", ["reflector-2"], ["reflector-1", *SWITCHES])
    for rack in OBSERVING_RACKS:
        fabric.call_vm(1, "detach", MAC, vni=100 + rack)
    require_condition(lambda: not list_live_vnis() and not list_live_vnis("reflector-1"), "the switches have the deletions")
    time.sleep(1)

    fabric.drop_packets("sessions", SWITCHES, REFLECTORS)
    fabric.stop_nodes("reflector-1", "rack-1", "switch-1")
    if is_control:
        fabric.replace_disk(1)
        fabric.start_node("reflector-1")
    else:
        fabric.configs["reflector-2"]["mesh"] = []
        fabric.apply_config("reflector-2")
    fabric.restore_packets("mesh")
    time.sleep(5 * RETENTION_SECONDS)
    if list_live_vnis():
        raise RuntimeError("a switch has a deleted address before the heal")
    fabric.restore_packets("sessions")
    time.sleep(5 * ADDRESS_TIMEOUT_SECONDS)
    for name in None, "reflector-2":
        fabric.check_equal(f"VNIs with the deleted address on {name or 'the switches'}, 5 address timeouts after the heal", list_live_vnis(name), [])


run_scenario(check_product)
