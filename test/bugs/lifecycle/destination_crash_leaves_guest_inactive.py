#!/usr/bin/env python3
"""H12: a guest that has arrived while the destination's rack process was down gets its network after the restart.

--control sends the RARP after the restart.
"""
import time

from harness.fabric import run_scenario
from harness.guests import Guest, InterfaceGuest
from harness.system import require_condition


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(3)
    migrations = []
    for number, is_managed in (20, True), (21, False):
        source = InterfaceGuest(fabric, number, f"source{number}").attach_and_wait(1, managed=is_managed)
        migrations.append((source, InterfaceGuest(fabric, number, f"target{number}")))
        fabric.run_vm_command("prepare", 1, source.mac, "--to-interface", f"target{number}", to_rack=2)
    fabric.stop_node("rack-2")
    for source, destination in migrations:
        source.stop_guest()
        destination.send_rarp()
    fabric.start_node("rack-2")
    require_condition(lambda: fabric.has_status("rack-2", "serving"), "rack-2 is serving")
    for source, destination in migrations:
        if is_control:
            destination.send_rarp()
        destination.count_ping_replies(client.ip)
        time.sleep(1)
        fabric.check_equal(f"state of {source.mac} at the destination", fabric.get_vm_state(2, source.mac), "durable")
        fabric.check_equal("replies to 10 pings", destination.count_ping_replies(client.ip), 10)


run_scenario(check_product)
