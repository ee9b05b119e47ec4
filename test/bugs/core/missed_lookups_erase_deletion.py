#!/usr/bin/env python3
"""C21, L20: old disks bring back no deleted address while a switch that has seen the deletion is in reach.

switch-3 imports on demand, and has had a VM and its deletion. Its guest then sends to 30,000 unused MACs. The VM's rack and
its switch fail, and the reflectors restart from disks that precede the deletion. The address returns and stays.

Cause: partialTable.absent holds both negative answers and the evidence of deletions, and Client.resolveLookup
(replica/client_lookups.go) clears it at 16,384 entries. --control omits the frames.
"""
import time

from harness.frames import encode_frame
from harness.guests import Guest
from harness.lookups import send_to_unused_macs
from harness.recovery import MAC, REFLECTORS, build_static_vms, run_scenario
from harness.system import require_condition

RETENTION_SECONDS = 3


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]}, 2, {"import": "on_demand", "lookup_threshold": 10}, {"tombstone_retention": f"{RETENTION_SECONDS}s"})
    fabric.configs["rack-2"]["racks"][0]["vms"] = build_static_vms(50, lambda _: True)
    fabric.start_nodes()
    guest = Guest(fabric, 10).attach_and_wait(3, managed=True)
    fabric.attach_durably(1, managed=True)
    time.sleep(2)
    guest.send_frame(encode_frame(MAC, guest.mac, 0x88B6, b""))
    fabric.require_rack("switch-3", 1)
    time.sleep(2)
    for number in 1, 2:
        fabric.copy_disk(number)
    fabric.call_vm(1, "detach", MAC)
    require_condition(lambda: all(fabric.get_address(MAC, name) is None for name in (*REFLECTORS, "switch-3")), f"collection of the tombstone of {MAC}", 20)
    time.sleep(RETENTION_SECONDS)
    send_to_unused_macs(guest, 0 if is_control else 30_000, 4000)
    time.sleep(1)
    fabric.stop_nodes("rack-1", "switch-1")
    fabric.stop_reflectors(keeps_disks=False)
    fabric.start_without_waiting(*REFLECTORS)
    require_condition(lambda: all(fabric.has_status(name, "serving") for name in REFLECTORS), "the reflectors serve", 20)
    time.sleep(10)
    for name in *REFLECTORS, "switch-3":
        fabric.check_equal(f"rack of the deleted VM on {name}", fabric.get_rack(MAC, name), None)


run_scenario(check_product)
