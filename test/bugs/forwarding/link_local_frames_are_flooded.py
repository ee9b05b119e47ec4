#!/usr/bin/env python3
"""PAUSE, LACP and LLDP frames, which IEEE 802.1Q confines to one link, reach no other guest.

With --control, the frames have an ordinary multicast destination, and each guest must get one copy.
"""
import os

from harness.fabric import run_scenario
from harness.frames import encode_frame
from harness.guest_helpers import take_control_flag
from harness.guests import Guest, receive_all

IS_CONTROL = take_control_flag()
PROTOCOLS = {"PAUSE": ("01:80:c2:00:00:01", 0x8808), "LACP": ("01:80:c2:00:00:02", 0x8809), "LLDP": ("01:80:c2:00:00:0e", 0x88CC)}


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4]})
    fabric.start_nodes()
    sender = Guest(fabric, 1).attach_and_wait(1).open_packet_socket()
    receivers = {"the same rack": Guest(fabric, 2).attach_and_wait(1).open_packet_socket(),
                 "another rack": Guest(fabric, 3).attach_and_wait(2).open_packet_socket()}
    receive_all(receivers["another rack"], 1)
    for protocol, (destination, ether_type) in PROTOCOLS.items():
        token = os.urandom(16)
        sender.send(encode_frame("01:00:5e:01:02:03" if IS_CONTROL else destination, "02:00:00:00:01:01", ether_type, bytes(4) + token))
        for location, receiver in receivers.items():
            copy_count = sum(token in frame for frame in receive_all(receiver, 0.3))
            fabric.check_equal(f"copies of the {protocol} frame in {location}", copy_count, int(IS_CONTROL))


run_scenario(check_product)
