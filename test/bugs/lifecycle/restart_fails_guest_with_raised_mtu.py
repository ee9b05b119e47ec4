#!/usr/bin/env python3
"""H12, H19: a guest that raised its MTU after the attach keeps its network across a restart of the rack process.

With --control, the guest keeps the MTU 1390.
"""
import signal

from harness.fabric import run_scenario
from harness.guest_helpers import take_control_flag
from harness.guests import Guest, measure_first_delivery
from harness.system import require_condition

IS_CONTROL = take_control_flag()
DELIVERY_TIMEOUT_SECONDS = 10


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [1, 2]})
    fabric.start_nodes()
    guest, client = Guest(fabric, 1).attach_and_wait(1, managed=True), Guest(fabric, 2).attach_and_wait(2)
    if not IS_CONTROL:
        guest.run_command("ip link set eth0 mtu 1500")
    sender, receiver = client.open_udp_socket(), guest.open_udp_socket(7000)

    def is_guest_reachable():
        return measure_first_delivery(lambda token: sender.sendto(token, (guest.ip, 7000)), receiver, DELIVERY_TIMEOUT_SECONDS) is not None

    require_condition(is_guest_reachable, f"{client.ip} reaches {guest.ip} before the restart")
    require_condition(lambda: fabric.call_api("rack-1", "vm/list")[0]["state"] == "durable", f"{guest.mac} is durable")
    fabric.stop_node("rack-1", signal.SIGTERM)
    fabric.start_node("rack-1")
    require_condition(lambda: fabric.has_status("rack-1", "serving"), "rack-1 serves")
    is_reachable, vm = is_guest_reachable(), fabric.call_api("rack-1", "vm/list")[0]
    fabric.check_true(f"the guest is reachable within {DELIVERY_TIMEOUT_SECONDS} s of the restart", is_reachable, f"state {vm['state']}, cause {vm.get('cause')}")


run_scenario(check_product)
