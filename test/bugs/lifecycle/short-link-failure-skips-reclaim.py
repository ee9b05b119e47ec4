#!/usr/bin/env python3
"""C32, O9, B4: a VM that exists is learned again although its tombstone arrives during a short failure of its rack's links.

The links of rack 1 are down for about 0.5 s, during which the addresses are withdrawn by /v1/forget.
--control keeps the links down for 2 s.
"""
import time

from harness.fabric import run_scenario
from harness.system import require_condition, wait_until
from harness.testbed import VNI


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, reflector_count=2)
    fabric.start_nodes()
    macs = [fabric.attach_durable_vm(1, number, managed=is_managed) for number, is_managed in ((1, True), (2, False))]
    # A rack repeats the announcements of the last 5 s at each change of a link.
    time.sleep(6)

    fabric.set_drop_rules([f"ip saddr {fabric.get_ip('rack-1')}", f"ip daddr {fabric.get_ip('rack-1')}"])
    require_condition(lambda: all(member["state"] == "down" for member in fabric.get_address(macs[0])["members"]), "both links are down")
    for mac in macs:
        fabric.call_api("reflector-1", "forget", {"vni": VNI, "mac": mac, "sequence": fabric.get_address(mac)["sequence"]})
    time.sleep(1.8 if is_control else 0.3)
    fabric.set_drop_rules([])

    fabric.wait_until_settled(*fabric.configs)
    wait_until(lambda: all(fabric.get_rack(mac) == 1 for mac in macs), 20, 0.1)
    for mac in macs:
        fabric.check_equal(f"rack of {mac}, whose state is {fabric.get_vm_state(1, mac)}", fabric.get_rack(mac), 1)


run_scenario(check_product)
