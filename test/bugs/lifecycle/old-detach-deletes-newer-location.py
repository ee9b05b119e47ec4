#!/usr/bin/env python3
"""C16, B3, B4: detaching a VM's failed port in its old rack does not withdraw its later, durable location."""
import threading
import time

from harness.guests import Guest
from harness.recovery import run_scenario
from harness.system import require_condition

ROUND_COUNT = 5


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]}, reflector_count=2)
    fabric.start_nodes()
    Guest(fabric, 10).attach_and_wait(3)

    def restart_in_rack_2(number):
        crashed = Guest(fabric, number).attach_and_wait(1, managed=True, sequence="1")
        crashed.run_command("ip link del eth0")
        require_condition(lambda: fabric.get_state(1, crashed.mac) == "failed", "the port in rack 1 is failed")
        Guest(fabric, number).attach_and_wait(2, managed=True, sequence="3" if is_control else "2")
        fabric.wait_until_durable(2, crashed.mac)
        require_condition(lambda: fabric.get_rack(crashed.mac, "switch-5") == 2, "switch-5 has rack 2")
        return crashed.mac

    def check_racks(description, mac, duration):
        changes = fabric.record_racks(mac, "switch-5", duration)
        fabric.check_true(f"{description}: switch-5 keeps rack 2", [rack for _, rack in changes] == [2], f"(seconds, rack) = {changes}")

    last_mac = restart_in_rack_2(29)
    for index in range(ROUND_COUNT):
        mac = restart_in_rack_2(30 + index)
        threading.Timer(0.2, fabric.call_vm, (1, "detach", mac)).start()
        check_racks("without a fault", mac, 1.2)

    fabric.drop_packets("links", ["rack-2"], ["switch-3", "switch-4"])
    time.sleep(0.3)
    fabric.call_vm(1, "detach", last_mac)
    time.sleep(0.2)
    fabric.restore_packets("links")
    check_racks("for 10 s after a link outage of 0.5 s", last_mac, 10)
    print("state in rack 2:", fabric.get_state(2, last_mac))


run_scenario(check_product)
