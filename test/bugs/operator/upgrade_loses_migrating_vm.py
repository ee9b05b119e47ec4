#!/usr/bin/env python3
"""'VMs may move meanwhile': a VM whose 'vm migrate' overlaps the upgrade of the rack processes ends in exactly one rack."""
import threading
import time

from deployment import VNI, require_condition, run_scenario
from release import get_vm_state, install_binary, start_mixed_fabric
from tap_guests import InterfaceGuest

GUEST_COUNT = 32


def migrate_repeatedly(deployment, mac, rack, stop_event, errors):
    """Move mac between the racks 1 and 2. A failed command is repeated until it succeeds or stop_event is set."""
    while not stop_event.is_set():
        status, output = deployment.run_evpn(f"vm migrate -i inventory.yaml --vni {VNI} --mac {mac} --rack {rack} --to-rack {3 - rack}", is_quiet=True)
        if status == 0:
            rack = 3 - rack
            errors.clear()
        else:
            errors.append(output.strip())
            time.sleep(0.2)


def check_product(deployment, is_control):
    deployment.build_inventory({1: [1, 2], 2: [1, 2]})
    start_mixed_fabric(deployment, [] if is_control else deployment.list_nodes())
    errors = {InterfaceGuest(number + 1).attach_device(deployment, number % 2 + 1).mac: [] for number in range(GUEST_COUNT)}
    install_binary(deployment, deployment.binary, *deployment.list_nodes())
    restart, stop_event = deployment.start_evpn("restart --all --settle-timeout 15s -i inventory.yaml"), threading.Event()
    deployment.cleanups.callback(restart.kill)
    require_condition(lambda: "drained" in deployment.list_reason_kinds("leaf-2"), "restart drains the last switch", 30)
    threads = [threading.Thread(target=migrate_repeatedly, args=(deployment, mac, number % 2 + 1, stop_event, errors[mac]), daemon=True)
               for number, mac in enumerate(errors)]
    for thread in threads:
        thread.start()
    print(restart.communicate()[0])
    time.sleep(3)
    stop_event.set()
    for thread in threads:
        thread.join()
    time.sleep(2)
    for mac, messages in errors.items():
        states = [get_vm_state(deployment, rack, mac) for rack in (1, 2)]
        deployment.check_true(f"{mac} is durable in one rack", states.count("durable") == 1, f"states {states}, errors {messages[:1] + messages[1:][-1:]}")


run_scenario(check_product)
