#!/usr/bin/env python3
"""H15: a port can send from a MAC in --macs that a deleted managed VM of the same rack had."""
import time

from harness.fabric import run_scenario
from harness.frames import encode_frame
from harness.guests import Guest, receive_all

FRAME_COUNT = 20


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(2)
    # The trigger: the deleted VM was in the rack of the MAC's next user.
    deleted = Guest(fabric, 20).attach_and_wait(2 if is_control else 1, managed=True)
    deleted.detach_from_rack()
    time.sleep(2)
    guest = Guest(fabric, 30).attach_and_wait(1, macs=[deleted.mac])
    capture, frame = client.open_packet_socket(), encode_frame(client.mac, deleted.mac, 0x88B5, b"payload")
    for _ in range(FRAME_COUNT):
        guest.send_frame(frame)
        time.sleep(0.25)
    fabric.check_equal("frames from the further MAC that arrive", receive_all(capture, 0.2).count(frame), FRAME_COUNT)
    fabric.check_equal("rack of the further MAC", fabric.get_rack(deleted.mac), 1)


run_scenario(check_product)
