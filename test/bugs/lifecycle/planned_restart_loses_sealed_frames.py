#!/usr/bin/env python3
"""`evpn restart` of a rack process loses no frame to its guests in a fabric with sealed datagrams, the default of an inventory with TLS.

--control sets `sealing: off`.
"""
import threading

from harness.deployment import require_condition, run_scenario
from harness.frames import encode_frame
from harness.guests import receive_all
from harness.routed import attach_guest

FRAME_INTERVAL, SO_RCVBUFFORCE = 0.005, 33


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1, 2], 2: [1, 2]}, **({"sealing": "off"} if is_control else {}))
    fabric.start_fabric()
    guest, client = attach_guest(fabric, 10, 1, 101), attach_guest(fabric, 11, 2, 101)
    require_condition(lambda: client.count_ping_replies(guest.ip, 2) == 2, f"{guest.ip} answers pings")
    sender, receiver, frame = client.open_packet_socket(), guest.open_packet_socket(), encode_frame(guest.mac, client.mac, 0x88B5, b"payload")
    receiver.setsockopt(1, SO_RCVBUFFORCE, 32 << 20)
    sent_sizes, is_finished = [], threading.Event()

    def send_frames():
        while not is_finished.wait(FRAME_INTERVAL):
            sent_sizes.append(sender.send(frame))

    thread = threading.Thread(target=send_frames, daemon=True)
    thread.start()
    fabric.run_evpn("restart racks-1 -i inventory.yaml", 0)
    is_finished.set()
    thread.join()
    fabric.check_equal("frames that reach the guest", receive_all(receiver, 1).count(frame), len(sent_sizes))


run_scenario(check_product)
