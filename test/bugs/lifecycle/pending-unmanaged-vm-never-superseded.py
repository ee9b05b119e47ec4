#!/usr/bin/env python3
"""H12: an unmanaged guest that has moved becomes superseded in its old rack, also if its stay there has no acknowledgement."""
import time

from harness.frames import encode_frame
from harness.guests import Guest, measure_first_delivery
from harness.recovery import run_scenario
from harness.system import wait_until


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]}, reflector_count=2)
    fabric.start_nodes()
    neighbor = Guest(fabric, 10).attach_and_wait(1)

    def move_to_rack_2(old, number):
        old.run_command("ip address flush dev eth0")  # The old device sends no further frame.
        new = Guest(fabric, number).attach_and_wait(2, managed=is_control, migration=True)
        fabric.wait_until_durable(2, new.mac)
        time.sleep(2)
        return new

    def check_old_rack(description, new):
        wait_until(lambda: fabric.has_status("rack-1", "serving") and fabric.get_state(1, new.mac) == "superseded", 12)
        fabric.check_equal(f"{description}: state in rack 1", fabric.get_state(1, new.mac), "superseded")
        sender = neighbor.open_packet_socket()
        delay = measure_first_delivery(lambda token: sender.send(encode_frame(new.mac, neighbor.mac, 0x88B6, token)), new.open_packet_socket(), 3)
        fabric.check_true(f"{description}: a frame from rack 1 reaches the VM within 3 s", delay is not None, f"delay {delay}")

    old = Guest(fabric, 30).attach_and_wait(1, managed=is_control)
    fabric.wait_until_durable(1, old.mac)
    fabric.stop_node("rack-1")
    new = move_to_rack_2(old, 30)
    fabric.start_node("rack-1")
    check_old_rack("after a restart", new)

    fabric.drop_packets("sessions", ["switch-1", "switch-2"], ["reflector-1", "reflector-2"])
    old = Guest(fabric, 31)
    old.attach_to(1, ip=old.ip, managed=is_control)
    time.sleep(1.5)
    old.open_packet_socket().send(encode_frame(neighbor.mac, old.mac, 0x88B6, b""))
    time.sleep(1)
    new = move_to_rack_2(old, 31)
    fabric.restore_packets("sessions")
    check_old_rack("after a partition", new)


run_scenario(check_product)
