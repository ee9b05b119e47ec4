#!/usr/bin/env python3
"""H10, C32: after a VM has moved during a short link outage of its old rack, a guest of that rack reaches it."""
import time

from harness.frames import encode_frame
from harness.guests import Guest, measure_first_delivery
from harness.recovery import run_scenario


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]}, reflector_count=2)
    fabric.start_nodes()
    neighbor = Guest(fabric, 10).attach_and_wait(1)
    sender, destinations = neighbor.open_packet_socket(), {}
    for number, is_managed in (30, True), (31, False):
        source = Guest(fabric, number).attach_and_wait(1, managed=is_managed)
        fabric.wait_until_durable(1, source.mac)
        destinations[is_managed] = Guest(fabric, number)
        destinations[is_managed].attach_to(2, ip=source.ip, managed=is_managed, inactive=True)
        fabric.call_vm(1, "prepare", source.mac, to_rack=2)
        source.run_command("ip address flush dev eth0")  # The source's device sends no further frame.
    time.sleep(6)
    if not is_control:
        fabric.drop_packets("links", ["rack-1"], ["switch-1", "switch-2"])
    time.sleep(0.3)
    for destination in destinations.values():
        fabric.call_vm(2, "activate", destination.mac)
    time.sleep(0.2)
    if not is_control:
        fabric.restore_packets("links")
    time.sleep(6)
    for is_managed, destination in destinations.items():
        mac = destination.mac
        fabric.check_equal(f"managed={is_managed}: states in racks 1 and 2", [fabric.get_state(rack, mac) for rack in (1, 2)], ["superseded", "durable"])
        delay = measure_first_delivery(lambda token: sender.send(encode_frame(mac, neighbor.mac, 0x88B6, token)), destination.open_packet_socket(), 3)
        fabric.check_true(f"managed={is_managed}: a frame from rack 1 reaches the VM within 3 s", delay is not None, f"delay {delay}")


run_scenario(check_product)
