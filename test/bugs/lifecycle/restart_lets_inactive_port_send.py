#!/usr/bin/env python3
"""H7: an inactive port stays inactive without RARP or 'evpn vm activate', also after its rack process restarts."""
import time

from harness.fabric import run_scenario
from harness.guests import Guest


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    client, source = Guest(fabric, 10).attach_and_wait(3), Guest(fabric, 20)
    source.attach_to(1, managed=True)
    fabric.require_vm_state(1, source.mac, "durable")
    # The kernel sends IPv6 DAD and MLD from the destination's device whenever that gets its carrier.
    destination = Guest(fabric, 20, has_ipv4=False, has_ipv6=True)
    fabric.run_vm_command("prepare", 1, source.mac, "--to-netns", destination.get_namespace_path(), to_rack=2)
    time.sleep(3)
    fabric.require_vm_state(2, source.mac, "inactive")
    if not is_control:
        fabric.restart_node("rack-2")
    time.sleep(4)
    fabric.check_equal("state of the destination", fabric.get_vm_state(2, source.mac), "inactive")
    fabric.check_equal("state of the source", fabric.get_vm_state(1, source.mac), "durable")
    fabric.check_equal("rack of the address", fabric.get_rack(source.mac), 1)
    fabric.check_equal("replies to 30 pings to the guest at the source", client.count_ping_replies(source.ip, 30), 30)


run_scenario(check_product)
