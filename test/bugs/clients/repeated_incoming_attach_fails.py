#!/usr/bin/env python3
"""H4: a repeated attach changes nothing, and succeeds.

An attach with `incoming` takes the settings of the source. Once the source has withdrawn the address, and until the guest's first
frame, the same request is refused as having other settings.
Cause: attacher.attachVM reads the settings again, gets none, and compares those of the request with the port's.

--control leaves the source attached.
"""
from harness.fabric import run_scenario
from harness.guests import InterfaceGuest
from harness.system import require_condition
from harness.testbed import StatusError


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    source, destination = InterfaceGuest(fabric, 1, "source"), InterfaceGuest(fabric, 1, "destination", has_ipv4=False)
    source.attach_to(1, managed=True, egress_bits_per_second=10_000_000)
    fabric.require_vm_state(1, source.mac, "durable")
    destination.attach_to(2, managed=True, inactive=True, incoming=True)
    if not is_control:
        source.detach_from_rack()
        require_condition(lambda: fabric.get_rack(source.mac, "switch-2") != 1, "the address has left rack 1")
    refusal = None
    try:
        destination.attach_to(2, managed=True, inactive=True, incoming=True)
    except StatusError as error:
        refusal = str(error)
    fabric.check_equal("refusal of the repeated attach", refusal, None)


run_scenario(check_product)
