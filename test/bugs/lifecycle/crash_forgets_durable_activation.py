#!/usr/bin/env python3
"""B4, H10, H12: a VM that 'vm wait' has reported durable is active after a crash of its rack process."""
import contextlib
import http.client
import signal
import time

from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest
from harness.system import start_thread

ADDRESS_TIMEOUT, OTHER_VM_COUNT = 4, 10


def detach_guest(guest):
    with contextlib.suppress(OSError, http.client.HTTPException):
        guest.detach_from_rack()


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    for number in range(1, 7):
        fabric.configs[f"switch-{number}"]["address_timeout"] = f"{ADDRESS_TIMEOUT}s"
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(3)
    others = [InterfaceGuest(fabric, number, f"vm{number}").attach_and_wait(2, managed=True) for number in range(100, 100 + OTHER_VM_COUNT)]
    source, destination = InterfaceGuest(fabric, 20, "vm1").attach_and_wait(1, managed=True), InterfaceGuest(fabric, 20, "vm2")
    fabric.run_vm_command("prepare", 1, source.mac, "--to-interface", "vm2", to_rack=2)
    source.stop_guest()
    if not is_control:
        # The trigger: other VMs of the process are being detached.
        for other in others:
            start_thread(lambda other=other: detach_guest(other))
        time.sleep(0.03)
    destination.send_rarp()
    state = fabric.call_api("rack-2", "vm/wait", {"rack": 2, "vni": 100, "mac": source.mac})["state"]
    if state != "durable":
        raise RuntimeError(f"the state after the RARP is {state}, expected durable")
    time.sleep(0.05)
    fabric.restart_node("rack-2", signal.SIGKILL)
    source.detach_from_rack(migration=True)
    fabric.check_equal("state in rack 2", fabric.get_vm_state(2, source.mac), "durable")
    fabric.check_equal("replies to 80 pings", client.count_ping_replies(source.ip, 80), 80)
    fabric.check_equal("rack of the address", fabric.get_rack(source.mac), 2)


run_scenario(check_product)
