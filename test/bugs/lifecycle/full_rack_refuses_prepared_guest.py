#!/usr/bin/env python3
"""B3, H7: a guest whose 'evpn vm prepare' succeeded is reachable at the destination after its activation."""
import time

from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest

ADDRESS_LIMIT = 4


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [1, 2]})
    for name in ("switch-3", "switch-4"):
        fabric.configs[name]["limits"] = {"addresses_per_rack": ADDRESS_LIMIT}
    fabric.start_nodes()
    for number in range(101, 100 + ADDRESS_LIMIT):
        Guest(fabric, number).attach_and_wait(2, managed=True)
    client, source = Guest(fabric, 10).attach_and_wait(3), InterfaceGuest(fabric, 20, "vm1").attach_and_wait(1, managed=True)
    destination = InterfaceGuest(fabric, 20, "vm2")
    destination.stop_guest()
    if client.count_ping_replies(source.ip) < 8:
        raise RuntimeError("the guest does not answer before the migration")
    fabric.run_vm_command("prepare", 1, source.mac, "--to-interface", "vm2", to_rack=2)
    if not is_control:
        try:
            Guest(fabric, 100).attach_to(2, ip="192.168.0.100", managed=True)
        except RuntimeError as error:
            print(f"attach of another VM: {error}")
    time.sleep(1)
    source.stop_guest()
    destination.resume_guest()
    destination.send_rarp()
    result = fabric.run_vm_command("activate", 2, source.mac, must_succeed=False)
    print(f"activate: exit status {result.returncode}: {(result.stdout + result.stderr).strip()}")
    time.sleep(5)
    print(f"states in racks 1 and 2: {[fabric.get_vm_state(rack, source.mac) for rack in (1, 2)]}")
    fabric.check_equal("rack of the address", fabric.get_rack(source.mac), 2)
    reply_count = client.count_ping_replies(source.ip)
    fabric.check_true("replies to 10 pings", reply_count >= 8, reply_count)


run_scenario(check_product)
