#!/usr/bin/env python3
"""H8, K62: a migrating guest gets the frames that are sent while it is stopped, also without 'vm pause'. --control calls 'vm pause'."""
import time

from harness.fabric import run_scenario
from harness.frames import encode_frame
from harness.guests import Guest, InterfaceGuest, receive_all
from harness.system import require_condition

FRAME_COUNT = 20


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2], 3: [3]})
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(3)
    source, destination = InterfaceGuest(fabric, 20, "vm1").attach_and_wait(1), InterfaceGuest(fabric, 20, "vm2")
    destination.stop_guest()
    require_condition(lambda: client.count_ping_replies(source.ip, 2) == 2, "the guest answers pings")
    fabric.run_vm_command("prepare", 1, source.mac, "--to-interface", destination.interface, to_rack=2)
    capture, frame = destination.open_packet_socket(), encode_frame(source.mac, client.mac, 0x88B5, b"payload")
    if is_control:
        fabric.run_vm_command("pause", 1, source.mac)
    source.stop_guest()
    for _ in range(FRAME_COUNT):
        client.send_frame(frame)
        time.sleep(0.003)
    destination.resume_guest()
    destination.send_rarp()
    fabric.require_vm_state(2, source.mac, "durable")
    fabric.check_equal("frames that arrive in rack 2", receive_all(capture, 1).count(frame), FRAME_COUNT)


run_scenario(check_product)
