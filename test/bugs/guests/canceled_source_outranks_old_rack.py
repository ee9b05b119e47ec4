#!/usr/bin/env python3
"""B3, C14, H7: a managed VM migrates to a rack process of 0e3c786, also if an earlier migration of it was canceled.

EVPN_RELEASE is the binary of 0e3c786. Only rack-2 runs it. --control leaves the canceled migration out.
"""
import os
import time

from guest_harness import VNI, Guest, InterfaceGuest, run_scenario

RARP_INTERVALS = [0.05, 0.15, 0.25, 0.35, 0]  # Those of QEMU.


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    for name in fabric.configs:
        binary = os.environ["EVPN_RELEASE"] if name == "rack-2" else fabric.binary
        fabric.start_process(name, [binary, name.split("-")[0], "--config", fabric.write_config(name)])
    fabric.wait_until_settled(*fabric.configs)
    client = Guest(fabric, 10).attach_and_wait(3)
    for number, sequence in (20, {}), (21, {"sequence": "1"}):
        source, canceled, destination = (InterfaceGuest(fabric, number, f"{role}{number}") for role in ("source", "canceled", "target"))
        source.attach_and_wait(1, managed=True, **sequence)
        if not is_control:
            fabric.run_vm_command("prepare", 1, source.mac, "--to-interface", canceled.interface, to_rack=3)
            fabric.run_vm_command("detach", 3, source.mac)
            fabric.run_vm_command("activate", 1, source.mac)
        time.sleep(2)
        fabric.run_vm_command("prepare", 1, source.mac, "--to-interface", destination.interface, to_rack=2)
        source.stop_guest()
        for interval in RARP_INTERVALS:
            destination.send_rarp()
            time.sleep(interval)
        time.sleep(1)
        fabric.check_equal("replies to 60 pings in 6 s", client.count_ping_replies(source.ip, 60), 60)
        fabric.check_equal("moves of the address", fabric.get_address(source.mac).get("mobility"), 1)
        fabric.check_equal(f"states of {source.mac} in racks 1 and 2", [fabric.get_vm_state(rack, source.mac) for rack in (1, 2)], ["superseded", "durable"])
        fabric.call_api("rack-1", "vm/detach", {"rack": 1, "vni": VNI, "mac": source.mac, "migration": True})
        fabric.check_equal("replies to 10 pings after the detach of the source", client.count_ping_replies(source.ip), 10)


run_scenario(check_product)
