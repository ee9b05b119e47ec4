#!/usr/bin/env python3
"""H6: after 'evpn vm migrate' gets SIGINT and is repeated, the VM is in a rack."""
import signal
import subprocess
import time

from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest
from harness.system import wait_until


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    client, guest = Guest(fabric, 10).attach_and_wait(2), InterfaceGuest(fabric, 20, "vm1").attach_and_wait(1, managed=True)
    command = subprocess.Popen(fabric.build_vm_command("migrate", 1, guest.mac, to_rack=2))
    wait_until(lambda: fabric.get_vm_state(1, guest.mac) is None, interval=0.0005)
    if not is_control:
        command.send_signal(signal.SIGINT)
    if command.wait() != 0:
        result = fabric.run_vm_command("migrate", 1, guest.mac, to_rack=2, must_succeed=False)
        print(f"repeated migrate: exit status {result.returncode}: {result.stderr.strip()}")
    time.sleep(3)
    fabric.check_equal("racks that host the VM", sum(fabric.get_vm_state(rack, guest.mac) is not None for rack in (1, 2)), 1)
    fabric.check_equal("replies to 10 pings", client.count_ping_replies(guest.ip), 10)


run_scenario(check_product)
