#!/usr/bin/env python3
"""H8: a paused VM loses no unicast frame, also if an earlier prepare has named another destination."""
import os
import time

from harness.frames import encode_frame
from harness.guests import Guest, receive_all
from harness.recovery import run_scenario
from harness.testbed import VNI

FRAME_COUNT = 100


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]}, reflector_count=2)
    fabric.start_nodes()
    senders = {rack: Guest(fabric, 10 + rack).attach_and_wait(rack) for rack in (1, 2, 3)}
    source = Guest(fabric, 30).attach_and_wait(1, managed=True)
    fabric.wait_until_durable(1, source.mac)
    for rack in (3,) if is_control else (2, 3):
        destination = Guest(fabric, 30)
        fabric.run_cli("vm", "prepare", "--admin", fabric.get_path("rack-1.sock"), "--rack", 1, "--vni", VNI, "--mac", source.mac, "--to-rack", rack,
                       "--to-admin", fabric.get_path(f"rack-{rack}.sock"), "--to-netns", f"/proc/{os.getpid()}/fd/{destination.descriptor}").check_returncode()
        time.sleep(1)
    receiver, outputs = destination.open_packet_socket(), {rack: guest.open_packet_socket() for rack, guest in senders.items()}
    receiver.setsockopt(1, 33, 1 << 22)  # SOL_SOCKET, SO_RCVBUFFORCE
    fabric.call_vm(1, "pause", source.mac)
    source.run_command("ip address flush dev eth0")  # The source's device sends no further frame.
    for index in range(FRAME_COUNT):
        for rack, output in outputs.items():
            output.send(encode_frame(source.mac, senders[rack].mac, 0x88B6, bytes([rack, index])))
        time.sleep(0.005)
    fabric.call_vm(3, "activate", source.mac)
    frames = [frame for frame in receive_all(receiver, 1) if frame[12:14] == b"\x88\xb6"]
    for rack in senders:
        fabric.check_equal(f"frames from rack {rack}", sum(frame[14] == rack for frame in frames), FRAME_COUNT)


run_scenario(check_product)
