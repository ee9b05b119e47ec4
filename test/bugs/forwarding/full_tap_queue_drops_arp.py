#!/usr/bin/env python3
"""A guest's ARP frame arrives although the guest sends other frames faster than its rack process reads.

SIGSTOP makes the rack process the slower one. --control leaves out the other frames.
"""
import contextlib
import os
import signal
import socket

from harness.fabric import run_scenario
from harness.frames import encode_arp, encode_frame
from harness.guests import Guest, receive_all
from harness.system import require_condition

# FRAME_COUNT exceeds the queues of the TAP device and of its qdisc.
FRAME_COUNT = 5000
SO_RCVBUFFORCE = 33


def check_product(fabric, is_control):
    fabric.build_configs({1: [1]})
    fabric.start_nodes()
    sender, receiver = (Guest(fabric, number).attach_and_wait(1, managed=True) for number in (10, 11))
    require_condition(lambda: sender.count_ping_replies(receiver.ip, 1) == 1, "the receiver answers a ping")
    capture = receiver.open_packet_socket()
    capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 24)
    other_frame = encode_frame(receiver.mac, sender.mac, 0x88B5, b"payload")
    arp_frame = encode_frame(receiver.mac, sender.mac, 0x0806, encode_arp(2, sender.mac, sender.ip, receiver.ip, receiver.mac)) + b"marker"
    fabric.processes["rack-1"].send_signal(signal.SIGSTOP)
    # The signal is asynchronous.
    os.waitid(os.P_PID, fabric.processes["rack-1"].pid, os.WSTOPPED)
    for frame in [other_frame] * (0 if is_control else FRAME_COUNT) + [arp_frame]:
        # A full queue gives ENOBUFS.
        with contextlib.suppress(OSError):
            sender.send_frame(frame)
    fabric.processes["rack-1"].send_signal(signal.SIGCONT)
    require_condition(lambda: sender.count_ping_replies(receiver.ip, 1) == 1, "the receiver answers a ping again", 30)
    fabric.check_equal("ARP frames that arrive", receive_all(capture, 0.5).count(arp_frame), 1)


run_scenario(check_product)
