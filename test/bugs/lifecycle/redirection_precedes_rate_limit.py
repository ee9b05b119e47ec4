#!/usr/bin/env python3
"""A hypervisor's ingress filter without a priority, such as libvirt's rate limit, applies to the frames of an attached guest.

The filter takes every frame, and stands in for a policer. The kernel gives it priority 49152. --control gives it priority 1.
"""
from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest
from harness.system import require_condition, run_command


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    client, guest = Guest(fabric, 10).attach_and_wait(2), InterfaceGuest(fabric, 20, "vm1").attach_and_wait(1, managed=True)
    require_condition(lambda: client.count_ping_replies(guest.ip, 2) == 2, "the guest answers pings")
    run_command("ip link add name sink up type veth peer name sink-peer")
    run_command(f"tc filter add dev vm1 parent ffff: protocol all {'prio 1' if is_control else ''} u32 match u32 0 0 action mirred egress redirect dev sink")
    fabric.check_equal("ping replies that pass the filter", client.count_ping_replies(guest.ip, 5), 0)


run_scenario(check_product)
