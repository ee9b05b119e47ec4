#!/usr/bin/env python3
"""A tc filter that is added as libvirt adds its outbound policer, without a priority, sees the frames of an attached guest.

The filter mirrors instead of policing, because that needs no act_police. With --control, it has the priority 1.
"""
import json

from harness.fabric import run_scenario
from harness.guest_helpers import attach_veth_guest, take_control_flag
from harness.guests import Guest, measure_first_delivery
from harness.system import run_command

IS_CONTROL = take_control_flag()


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    guest, remote = attach_veth_guest(fabric, 1, 1), Guest(fabric, 2).attach_and_wait(2)
    run_command("ip link add mirror up type veth peer name sink")
    run_command("ip link set sink up")
    run_command(f"tc filter add dev vm1 parent ffff: protocol all {'prio 1' * IS_CONTROL} u32 match u32 0 0 action mirred egress mirror dev mirror continue")
    sender, receiver = guest.open_udp_socket(), remote.open_udp_socket(9000)
    delivered_count = sum(measure_first_delivery(lambda token: sender.sendto(token, (remote.ip, 9000)), receiver, 1) is not None for _ in range(20))
    filters = [entry for entry in json.loads(run_command("tc -s -j filter show dev vm1 ingress")) if "actions" in entry.get("options", {})]
    counts = {entry["options"]["actions"][0]["to_dev"]: (entry["pref"], entry["options"]["actions"][0]["stats"]["packets"]) for entry in filters}
    fabric.check_true("frames that the filter has seen", counts["mirror"][1] >= delivered_count == 20, f"{delivered_count} delivered; (priority, frames) by target: {counts}")


run_scenario(check_product)
