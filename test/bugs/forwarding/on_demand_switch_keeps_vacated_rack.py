#!/usr/bin/env python3
"""A switch with `import: on_demand` stops sending a tenant segment's broadcasts to a rack that has lost its last VM there (C32, lookups.md rule 6).

The rack's last VM is deleted while the switch is paused, or cut off from its reflectors. Server.sendVacatedRacks
(internal/replication/replica/server_lookups.go) takes the list of vacated racks once, and sends it only to the working sessions.
A session that returns continues from its cursor, and gets no list of hosting racks.

--control deletes the VM without a fault.
"""
import json
import signal
import time

from harness.recovery import MAC, REFLECTORS, build_static_vms, run_scenario
from harness.system import require_condition, wait_until

LOOKUP_THRESHOLD = 64
# FAULT_DURATION, in seconds, exceeds the interval of the lists of vacated racks.
FAULT_DURATION = 3


def list_receiving_racks(fabric, source_mac):
    result = fabric.run_cli("trace", source_mac, "--admin", fabric.directory, "--json")
    return sorted(rack for hop in json.loads(result.stdout)["hops"] for rack in hop.get("delivered", []))


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]}, 2, {"import": "on_demand", "lookup_threshold": LOOKUP_THRESHOLD})
    fabric.configs["rack-2"]["racks"][0]["vms"] = build_static_vms(4 * LOOKUP_THRESHOLD, lambda _: True)
    fabric.start_nodes()
    source_mac = fabric.attach_durable_vm(1, 1, managed=True)
    for fault in "pause", "partition":
        fabric.attach_durably(3, managed=True)
        require_condition(lambda: list_receiving_racks(fabric, source_mac) == [2, 3], "racks 2 and 3 get the broadcasts")
        time.sleep(3)
        if not is_control and fault == "pause":
            fabric.processes["switch-1"].send_signal(signal.SIGSTOP)
        elif not is_control:
            fabric.drop_packets("sessions", ["switch-1"], REFLECTORS)
        time.sleep(0.5)
        fabric.call_vm(3, "detach", MAC)
        time.sleep(FAULT_DURATION)
        fabric.processes["switch-1"].send_signal(signal.SIGCONT)
        fabric.end_faults()
        fabric.wait_until_settled("switch-1")
        wait_until(lambda: list_receiving_racks(fabric, source_mac) == [2], 20, 0.5)
        fabric.check_equal(f"racks that get a broadcast of rack 1, up to 20 s after the {fault}", list_receiving_racks(fabric, source_mac), [2])


run_scenario(check_product)
