#!/usr/bin/env python3
"""An orchestrator's detach and attach move an interface from an upgraded rack process to one of the previous release."""
from deployment import run_scenario
from release import start_mixed_fabric
from tap_guests import InterfaceGuest


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [1, 2]})
    start_mixed_fabric(deployment, [] if is_control else ["racks-2"])
    guest, refusal = InterfaceGuest(1).attach_device(deployment, 1), None
    offer = deployment.detach_vm(1, guest.mac, migration=True)
    try:
        deployment.call_api("racks-2", "vm/attach", {**offer, "rack": 2})
    except RuntimeError as error:
        refusal = str(error)
    deployment.check_equal("refusal of the destination", refusal, None)


run_scenario(check_product)
