#!/usr/bin/env python3
"""H10, H12, B3: the source port of an unmanaged VM that moved during an outage of its rack becomes superseded."""
import time

from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest


def prepare_migration(fabric, number):
    source = InterfaceGuest(fabric, number, f"source{number}").attach_and_wait(1)
    destination = InterfaceGuest(fabric, number, f"target{number}")
    fabric.require_vm_state(1, source.mac, "durable")
    fabric.run_vm_command("prepare", 1, source.mac, "--to-interface", destination.interface, to_rack=2)
    return source, destination


def finish_migration(fabric, source, destination):
    source.stop_guest()
    destination.send_rarp()
    fabric.require_vm_state(2, source.mac, "durable")


def run_during_outage(fabric, names, action):
    for name in names:
        fabric.stop_node(name)
    action()
    time.sleep(1)
    for name in names:
        fabric.start_node(name)
    fabric.wait_until_settled(*names)
    time.sleep(10)


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    neighbor = Guest(fabric, 10).attach_and_wait(1)

    source, destination = prepare_migration(fabric, 20)
    if neighbor.count_ping_replies(source.ip) < 9:
        raise RuntimeError("the guest does not answer before the migration")
    run_during_outage(fabric, [] if is_control else ["switch-1", "switch-2"], lambda: finish_migration(fabric, source, destination))
    fabric.check_equal("after the switches' restart, rack of the address on switch-1", fabric.get_rack(source.mac, "switch-1"), 2)
    fabric.check_equal("after the switches' restart, state in rack 1", fabric.get_vm_state(1, source.mac), "superseded")
    fabric.check_equal("after the switches' restart, replies to 30 pings from rack 1", neighbor.count_ping_replies(source.ip, 30), 30)

    source, destination = prepare_migration(fabric, 30)
    run_during_outage(fabric, [] if is_control else ["rack-1"], lambda: finish_migration(fabric, source, destination))
    fabric.check_equal("after the rack process's restart, state in rack 1", fabric.get_vm_state(1, source.mac), "superseded")


run_scenario(check_product)
