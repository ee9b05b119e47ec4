#!/usr/bin/env python3
"""H7, H8: a paused unmanaged VM loses no frame when it returns to a rack that still has its superseded port."""
import time

from harness.fabric import run_scenario
from harness.frames import encode_frame
from harness.guests import Guest, InterfaceGuest, receive_all

FRAME_COUNT = 100


def migrate_guest(fabric, client, source, source_rack, destination, destination_rack):
    """Return how many of the frames that client sends during the pause arrive."""
    result = fabric.run_vm_command("prepare", source_rack, source.mac, "--to-interface", destination.interface, to_rack=destination_rack, must_succeed=False)
    print(f"prepare: {(result.stdout + result.stderr).strip()}; state: {fabric.get_vm_state(destination_rack, source.mac)}")
    if result.returncode != 0:
        # A refusal loses nothing.
        fabric.run_vm_command("detach", destination_rack, source.mac, "--migration")
        fabric.run_vm_command("prepare", source_rack, source.mac, "--to-interface", destination.interface, to_rack=destination_rack)
    capture, frame = destination.open_packet_socket(), encode_frame(source.mac, client.mac, 0x88B5, b"payload")
    fabric.run_vm_command("pause", source_rack, source.mac)
    source.stop_guest()
    for _ in range(FRAME_COUNT):
        client.send_frame(frame)
        time.sleep(0.003)
    destination.resume_guest()
    destination.send_rarp()
    fabric.require_vm_state(destination_rack, source.mac, "durable")
    return receive_all(capture, 1).count(frame)


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    client = Guest(fabric, 10).attach_and_wait(3)
    first, second = InterfaceGuest(fabric, 20, "vm1").attach_and_wait(1), InterfaceGuest(fabric, 20, "vm2")
    second.stop_guest()
    fabric.require_vm_state(1, first.mac, "durable")
    fabric.check_equal("frames that arrive in rack 2", migrate_guest(fabric, client, first, 1, second, 2), FRAME_COUNT)
    if is_control:
        fabric.run_vm_command("detach", 1, first.mac, "--migration")
    time.sleep(6)
    fabric.check_equal("frames that arrive after the return to rack 1", migrate_guest(fabric, client, second, 2, first, 1), FRAME_COUNT)


run_scenario(check_product)
