#!/usr/bin/env python3
"""'evpn vm migrate' moves each kind of guest between an upgraded rack process and one of the previous release, in both directions."""
from deployment import VNI, run_scenario, wait_until
from release import get_vm_state, start_mixed_fabric, wait_and_check_equal
from tap_guests import Guest, InterfaceGuest


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [1, 2], 3: [1, 2], 4: [1, 2]})
    start_mixed_fabric(deployment, [] if is_control else ["racks-2", "racks-3"])
    peer = Guest(1).attach_device(deployment, 4)
    guests = [InterfaceGuest(2).attach_device(deployment, 1, sequence="1"), InterfaceGuest(3).attach_device(deployment, 1, managed=False),
              Guest(4).attach_device(deployment, 1), Guest(5).attach_device(deployment, 1, managed=False)]
    for guest in guests:
        if not wait_until(lambda: guest.can_reach(peer) and peer.can_reach(guest), 10):
            raise RuntimeError(f"{guest.mac} is unreachable before its migrations")
        for source, target in ((1, 2), (2, 3), (3, 1)):
            status, output = deployment.run_evpn(f"vm migrate -i inventory.yaml --vni {VNI} --mac {guest.mac} --rack {source} --to-rack {target}")
            deployment.check_true(f"{guest.mac} migrates from rack {source} to {target}", status == 0, output)
            if status != 0:
                break
            deployment.check_true("it is reachable", wait_until(lambda: guest.can_reach(peer) and peer.can_reach(guest)))
            wait_and_check_equal(deployment, "its rack, and its states at the source and the target", lambda: (
                deployment.get_rack(guest.mac), get_vm_state(deployment, source, guest.mac), get_vm_state(deployment, target, guest.mac)), (target, None, "durable"))


run_scenario(check_product)
