#!/usr/bin/env python3
"""O13, K61: a guest gets every frame that is sent to it during a restart of its rack process. --control leaves out the restart."""
import time

from harness.fabric import run_scenario
from harness.frames import encode_frame
from harness.guests import Guest, InterfaceGuest, receive_all
from harness.system import require_condition, start_thread

FRAME_COUNT, FRAME_INTERVAL = 150, 0.002


def check_product(fabric, is_control):
    fabric.build_configs({1: [1], 2: [2]})
    fabric.start_nodes()
    client, guest = Guest(fabric, 10).attach_and_wait(2), InterfaceGuest(fabric, 20, "vm1").attach_and_wait(1, managed=True)
    require_condition(lambda: client.count_ping_replies(guest.ip, 2) == 2, "the guest answers pings")
    capture, frame = guest.open_packet_socket(), encode_frame(guest.mac, client.mac, 0x88B5, b"payload")

    def send_frames():
        for _ in range(FRAME_COUNT):
            sender.send(frame)
            time.sleep(FRAME_INTERVAL)

    sender = client.open_packet_socket()
    start_thread(send_frames)
    if not is_control:
        fabric.restart_node("rack-1")
    fabric.check_equal("frames that arrive", receive_all(capture, 3).count(frame), FRAME_COUNT)


run_scenario(check_product)
