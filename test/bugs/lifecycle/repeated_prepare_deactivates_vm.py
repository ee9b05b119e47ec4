#!/usr/bin/env python3
"""H4, H7: a repeated 'evpn vm prepare' changes nothing after the managed VM has arrived at the destination."""
import time

from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest
from harness.system import wait_until


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(3)
    source = InterfaceGuest(fabric, 20, "vm1").attach_and_wait(1, managed=True)
    destination = InterfaceGuest(fabric, 20, "vm2")
    fabric.run_vm_command("prepare", 1, source.mac, "--to-interface", "vm2", to_rack=2)
    # docs/hosts.md tells the orchestrator to repeat 'prepare' after this restart. The migration finishes first.
    fabric.restart_node("rack-1")
    source.stop_guest()
    destination.send_rarp()
    fabric.require_vm_state(2, source.mac, "durable")
    wait_until(lambda: fabric.get_vm_state(1, source.mac) == "superseded")
    if client.count_ping_replies(source.ip) < 9:
        raise RuntimeError("the migrated guest does not answer before the repeated command")
    if not is_control:
        result = fabric.run_vm_command("prepare", 1, source.mac, "--to-interface", "vm2", to_rack=2, must_succeed=False)
        print(f"repeated prepare: exit status {result.returncode}: {(result.stdout + result.stderr).strip()}")
    fabric.run_vm_command("detach", 1, source.mac, "--migration")
    time.sleep(6)
    fabric.check_equal("replies to 10 pings from the guest", destination.count_ping_replies(client.ip), 10)
    fabric.check_equal("replies to 10 pings to the guest", client.count_ping_replies(source.ip), 10)
    fabric.check_equal("state in rack 2", fabric.get_vm_state(2, source.mac), "durable")


run_scenario(check_product)
