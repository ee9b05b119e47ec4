#!/usr/bin/env python3
"""B5: the old rack's switch redirects frames for a moved unmanaged guest, also if a deleted VM had its MAC under a high sequence.

The sender's switch has no reflector, so it sends to the old rack. The deleted VM has the sequence 2^62, or 5 with --control.
"""
import time

from harness.deployment import require_condition, run_scenario
from harness.system import wait_until
from harness.tap_guests import Guest, InterfaceGuest


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1], 2: [2], 3: [3]})
    deployment.start_fabric()
    for rack in (1, 2):
        deployment.attach_vm(rack, rack)
    sender, guest = Guest(3).attach_device(deployment, 3), InterfaceGuest(1)
    deployment.attach_vm(1, 9, mac=guest.mac, ip=guest.ip, sequence=str(5 if is_control else 1 << 62))
    deployment.detach_vm(1, guest.mac)
    require_condition(lambda: deployment.get_rack(guest.mac) is None, "the managed VM is withdrawn")
    guest.attach_device(deployment, 1, managed=False)
    require_condition(lambda: guest.can_reach(sender) and sender.can_reach(guest), "the guest in rack 1 receives")

    deployment.partition_nodes(["leaf-3"], deployment.list_nodes("reflectors"))
    time.sleep(3)
    deployment.detach_vm(1, guest.mac, migration=True)
    guest.attach_device(deployment, 2, managed=False, migration=True)
    require_condition(lambda: guest.send_datagram(sender.ip) and deployment.get_rack(guest.mac, "leaf-1") == 2, "leaf-1 has the guest in rack 2")
    time.sleep(1)
    deployment.check_equal("the guest in rack 2 receives", wait_until(lambda: sender.can_reach(guest), 8), True)


run_scenario(check_product)
