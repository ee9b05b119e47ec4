#!/usr/bin/env python3
"""H16: a guest that resolves 600 known IPs at once gets every answer, and spends nothing of limits.broadcast_rate.

That limit is 100 here. With --control the guest resolves 60 of the IPs.
"""
import time

from harness.fabric import run_scenario
from harness.guest_helpers import announce_ips, get_bound_macs, resolve_ips, take_control_flag
from harness.guests import Guest
from harness.system import require_condition

IS_CONTROL = take_control_flag()
OWNER_COUNT, IPS_PER_OWNER, BROADCAST_RATE, BURST_COUNT = 10, 60, 100, 3


def count_flooded_frames(fabric):
    return sum(fabric.get_status(name)["detail"]["counters"].get("flooded", 0) for name in ("switch-1", "switch-2"))


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    for name in ("switch-1", "switch-2"):
        fabric.configs[name]["limits"] = {"broadcast_rate": BROADCAST_RATE}
    fabric.start_nodes()
    client, expected_macs = Guest(fabric, 1).attach_and_wait(1), {}
    client.run_command("ip link set eth0 txqueuelen 5000")
    for number in range(2, 2 + (1 if IS_CONTROL else OWNER_COUNT)):
        owner = Guest(fabric, number).attach_and_wait(2)
        ips = [f"192.168.{number}.{index}" for index in range(1, IPS_PER_OWNER + 1)]
        for ip in ips:
            owner.run_command(f"ip address add {ip}/16 dev eth0")
        announce_ips(owner, ips)
        expected_macs.update(dict.fromkeys(ips, owner.mac))
    for name in ("switch-1", "switch-2"):
        require_condition(lambda: expected_macs.items() <= get_bound_macs(fabric, name).items(), f"{name} has {len(expected_macs)} bindings")
    time.sleep(1)

    flooded_count = count_flooded_frames(fabric)
    for burst in range(BURST_COUNT):
        replies = resolve_ips(client, list(expected_macs), 2)
        answered_count = sum(set(replies[ip]) == {mac} for ip, mac in expected_macs.items())
        fabric.check_equal(f"burst {burst}: IPs that resolved to their owner", answered_count, len(expected_macs))
    fabric.check_equal("flooded requests", count_flooded_frames(fabric) - flooded_count, 0)


run_scenario(check_product)
