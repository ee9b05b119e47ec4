#!/usr/bin/env python3
"""H17: an IP that moves silently is corrected, also within 5 s after its owner has reclaimed it.

A second guest announces the IP while the first still has it, so the first reclaims it. The first then removes it, and a
third guest requests it. With --control the first removes it 6 s later.
"""
import time

from harness.fabric import run_scenario
from harness.guest_helpers import announce_ips, get_bound_macs, resolve_ips, take_control_flag
from harness.guests import Guest
from harness.system import require_condition

IS_CONTROL = take_control_flag()
VIRTUAL_IP = "192.168.0.200"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]})
    fabric.start_nodes()
    first, second, client = (Guest(fabric, rack).attach_and_wait(rack) for rack in (1, 2, 3))

    def get_bound_mac():
        return get_bound_macs(fabric, "switch-3").get(VIRTUAL_IP)

    first.run_command(f"ip address add {VIRTUAL_IP}/24 dev eth0")
    announce_ips(first, [VIRTUAL_IP])
    require_condition(lambda: get_bound_mac() == first.mac, f"{VIRTUAL_IP} is bound to {first.mac}")
    second.run_command(f"ip address add {VIRTUAL_IP}/24 dev eth0")
    announce_ips(second, [VIRTUAL_IP])
    # Each guest reclaims the IP once, and the one whose turn is last keeps it.
    require_condition(lambda: "duplicate IP address" in fabric.read_log("switch-1") + fabric.read_log("switch-2"), "a switch logs the duplicate")
    time.sleep(6 if IS_CONTROL else 0.3)
    former_owner, new_owner = (first, second) if get_bound_mac() == first.mac else (second, first)
    former_owner.run_command(f"ip address del {VIRTUAL_IP}/24 dev eth0")

    resolve_ips(client, [VIRTUAL_IP], 2)
    fabric.check_equal("MACs in the replies to a second request, 2 s after the first", resolve_ips(client, [VIRTUAL_IP], 1)[VIRTUAL_IP][:1], [new_owner.mac])


run_scenario(check_product)
