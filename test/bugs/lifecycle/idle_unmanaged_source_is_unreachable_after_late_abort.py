#!/usr/bin/env python3
"""An idle unmanaged guest is reachable again after its migration has failed behind the destination's RARP.

The calls are those of the libvirt hook, which has none for the resumed source. --control adds "vm activate" at the source.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest
from harness.system import require_condition, wait_until

# The guest stays stopped until the probes of its former location have ended.
STOP_SECONDS = 6


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [2]})
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(3, managed=True)
    source, destination = InterfaceGuest(fabric, 20, "vm1").attach_and_wait(1), InterfaceGuest(fabric, 20, "vm2", has_ipv4=False)
    # With a permanent entry, the source's kernel sends no ARP request of its own.
    source.run_command(f"ip neighbor replace {client.ip} lladdr {client.mac} dev eth0 nud permanent")
    require_condition(lambda: client.count_ping_replies(source.ip, 1) == 1, "the guest is reachable at its source")
    destination.attach_to(2, ip=source.ip, inactive=True)
    source.stop_guest()
    require_condition(lambda: destination.send_rarp() or wait_until(lambda: fabric.get_vm_state(1, source.mac) == "superseded", 1), "the RARP supersedes the source", 30)
    destination.detach_from_rack()
    time.sleep(STOP_SECONDS)
    source.resume_guest()
    if is_control:
        fabric.run_vm_command("activate", 1, source.mac)
    fabric.check_equal("the guest answers within 3 s", wait_until(lambda: client.count_ping_replies(source.ip, 1) == 1, 3), True)


run_scenario(check_product)
