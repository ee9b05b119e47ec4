"""A guest migrates while broadcasts wait in the stopped switches of its new rack."""

import signal
import time

from harness.frames import encode_frame
from harness.guests import Guest, receive_all

FRAME_COUNT = 20


def check_queued_broadcasts(fabric, is_control, stop_seconds, bfd_interval, should_crash=False):
    """The destination's switches stay stopped for stop_seconds after the migration. bfd_interval must keep BFD from failing meanwhile."""
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]}, switch_settings={"bfd_interval": bfd_interval})
    for rack in 1, 2, 3:
        fabric.configs[f"rack-{rack}"]["bfd_interval"] = bfd_interval
    fabric.start_nodes()
    # The guest of rack 2 makes that a destination of broadcasts before the migration.
    sender, _, source = (Guest(fabric, number).attach_and_wait(rack, managed=True) for number, rack in ((10, 3), (11, 2), (20, 1)))
    destination = Guest(fabric, 20)
    destination.attach_to(2, managed=True, inactive=True)
    receivers = [source.open_packet_socket(), destination.open_packet_socket()]
    frames = [encode_frame("ff:ff:ff:ff:ff:ff", sender.mac, 0x88B6, bytes([number])) for number in range(FRAME_COUNT)]
    time.sleep(1)

    def signal_switches(signal_number):
        for name in "switch-3", "switch-4":
            fabric.processes[name].send_signal(signal_number)

    signal_switches(signal.SIGSTOP)
    output = sender.open_packet_socket()
    for frame in frames:
        output.send(frame)
    if is_control:
        signal_switches(signal.SIGCONT)
    received = receive_all(receivers[0], 0.2)
    fabric.call_vm(2, "activate", source.mac)
    if should_crash:
        fabric.stop_node("rack-2")
        fabric.start_node("rack-2")
    time.sleep(stop_seconds)
    signal_switches(signal.SIGCONT)
    received += receive_all(receivers[1], 1)
    fabric.check_equal("copies of each broadcast", [received.count(frame) for frame in frames], [1] * FRAME_COUNT)
