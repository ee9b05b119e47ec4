#!/usr/bin/env python3
"""H18: a guest gets each multicast frame that is sent after its migration. --control waits 0.5 s before the first."""
import time

from harness.fabric import run_scenario
from harness.frames import encode_frame
from harness.guests import Guest, receive_all

FRAME_COUNT = 20


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    # The guest of rack 2 makes that a destination of multicast before the migration.
    sender, _, migrant = (Guest(fabric, number).attach_and_wait(rack, managed=True) for number, rack in ((10, 3), (11, 2), (20, 1)))
    receiver = migrant.open_packet_socket()
    frames = [encode_frame("01:00:5e:00:00:fb", sender.mac, 0x88B6, bytes([number])) for number in range(FRAME_COUNT)]
    time.sleep(1)
    migrant.migrate_to(2)
    time.sleep(0.5 if is_control else 0)
    for frame in frames:
        sender.send_frame(frame)
        time.sleep(0.02)
    received = receive_all(receiver, 1)
    fabric.check_equal("copies of each frame", [received.count(frame) for frame in frames], [1] * FRAME_COUNT)


run_scenario(check_product)
