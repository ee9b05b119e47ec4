#!/usr/bin/env python3
"""A third party's broadcast arrives once, also if its copy for the next lease holder is delayed across a failover (X12, K24).

--control sends that copy before the failover.
"""
import time

from harness.fabric import run_scenario
from harness.frames import BROADCAST_MAC, encode_frame
from harness.guests import Guest, receive_all
from harness.speaker import Speaker, describe_vtep
from harness.system import require_condition
from harness.thirdparty import enable_vxlan, encode_vxlan, open_vtep_socket

HOST_MAC = "02:00:00:00:09:01"


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2]}, gateway={"segments": [100], "vteps": [describe_vtep(20)]})
    enable_vxlan(fabric)
    fabric.start_nodes()
    capture, vtep_socket, speaker = Guest(fabric, 1).attach_and_wait(1).open_packet_socket(), open_vtep_socket(20), Speaker(20)
    speaker.advertise_flooding()

    def send_copy(switch_number, payload):
        """Return how often the guest then reads the frame."""
        frame = encode_frame(BROADCAST_MAC, HOST_MAC, 0x88B5, payload)
        vtep_socket.sendto(encode_vxlan(frame), (f"10.0.0.{switch_number}", 4789))
        return receive_all(capture, 0.3).count(frame)

    time.sleep(3)
    holder = require_condition(lambda: next((number for number in (1, 2) if send_copy(number, b"probe")), None), "a switch holds the flood lease")
    sibling = 3 - holder
    delivery_count = send_copy(holder, b"payload")
    if is_control:
        delivery_count += send_copy(sibling, b"payload")
    fabric.stop_node(f"switch-{holder}")
    require_condition(lambda: send_copy(sibling, b"probe"), f"switch-{sibling} holds the flood lease")
    if not is_control:
        delivery_count += send_copy(sibling, b"payload")
    fabric.check_equal("deliveries of the broadcast", delivery_count, 1)


run_scenario(check_product)
