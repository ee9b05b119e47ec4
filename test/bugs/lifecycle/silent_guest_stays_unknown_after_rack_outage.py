#!/usr/bin/env python3
"""H12, H14: a silent guest without --ip is learned again after its rack process has been down for longer than address_timeout.

--control restarts the process at once.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest
from harness.system import require_condition, wait_until


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    for number in range(1, 5):
        fabric.configs[f"switch-{number}"]["address_timeout"] = "3s"
    fabric.start_nodes()
    client, guest = Guest(fabric, 10).attach_and_wait(2), Guest(fabric, 20)
    guest.attach_to(1)
    guest.count_ping_replies(client.ip)
    fabric.require_vm_state(1, guest.mac, "durable")
    fabric.stop_node("rack-1")
    if not is_control:
        require_condition(lambda: fabric.get_rack(guest.mac) is None, "the address times out", 20)
        time.sleep(1)
    fabric.start_node("rack-1")
    wait_until(lambda: fabric.get_rack(guest.mac) == 1)
    fabric.check_equal("rack of the address", fabric.get_rack(guest.mac), 1)


run_scenario(check_product)
