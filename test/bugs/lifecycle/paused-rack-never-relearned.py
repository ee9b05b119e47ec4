#!/usr/bin/env python3
"""C32, C36, H10: the VMs of a rack process are known again after a pause that outlasts address_timeout.

--control cuts the rack's links for the same time instead of pausing its process.
"""
import signal
import time

from harness.fabric import run_scenario
from harness.system import require_condition, wait_until


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, reflector_count=2)
    fabric.update_configs("switch", address_timeout="4s")
    fabric.start_nodes()
    macs = [fabric.attach_durable_vm(1, number, managed=is_managed) for number, is_managed in ((1, True), (2, False))]
    # A rack repeats the announcements of the last 5 s at each change of a link.
    time.sleep(2)

    if is_control:
        fabric.set_drop_rules([f"ip saddr {fabric.get_ip('rack-1')}", f"ip daddr {fabric.get_ip('rack-1')}"])
    else:
        fabric.processes["rack-1"].send_signal(signal.SIGSTOP)
    require_condition(lambda: not any(fabric.get_rack(mac) for mac in macs), "the addresses time out", 15)
    time.sleep(1)
    fabric.set_drop_rules([])
    fabric.processes["rack-1"].send_signal(signal.SIGCONT)

    fabric.wait_until_settled(*fabric.configs)
    wait_until(lambda: all(fabric.get_rack(mac) == 1 for mac in macs), 20, 0.1)
    for mac in macs:
        fabric.check_equal(f"rack of {mac}, whose state is {fabric.get_vm_state(1, mac)}", fabric.get_rack(mac), 1)


run_scenario(check_product)
