#!/usr/bin/env python3
"""B3, H10, H15: a rack whose process was paused for 0.6 s learns that a managed VM and a further MAC have left meanwhile."""
import signal
import time

from harness.fabric import run_scenario
from harness.frames import encode_frame
from harness.guests import Guest, InterfaceGuest, receive_all
from harness.system import require_condition

SHARED_MAC, FRAME_COUNT = "02:00:00:00:02:01", 20


def count_deliveries(sender, receiver, mac):
    capture, frame = receiver.open_packet_socket(), encode_frame(mac, sender.mac, 0x88B5, b"payload")
    for _ in range(FRAME_COUNT):
        sender.send_frame(frame)
        time.sleep(0.1)
    return receive_all(capture, 0.2).count(frame)


def check_product(fabric, is_control):
    fabric.build_configs({1: [1, 2], 2: [3, 4], 3: [5, 6]})
    fabric.start_nodes()
    neighbor, remote = Guest(fabric, 10).attach_and_wait(1), Guest(fabric, 11).attach_and_wait(3)
    source, destination = InterfaceGuest(fabric, 20, "vm1").attach_and_wait(1, managed=True), InterfaceGuest(fabric, 20, "vm2")
    former, owner = (Guest(fabric, 30 + rack).attach_and_wait(rack, macs=[SHARED_MAC]) for rack in (1, 2))
    claim = encode_frame(remote.mac, SHARED_MAC, 0x88B5, b"claim")
    former.send_frame(claim)
    require_condition(lambda: fabric.get_rack(SHARED_MAC) == 1, f"{SHARED_MAC} is learned in rack 1")
    fabric.run_vm_command("prepare", 1, source.mac, "--to-interface", "vm2", to_rack=2)
    time.sleep(6)

    source.stop_guest()
    if not is_control:
        fabric.processes["rack-1"].send_signal(signal.SIGSTOP)
    time.sleep(0.4)
    destination.send_rarp()
    owner.send_frame(claim)
    time.sleep(0.2)
    fabric.processes["rack-1"].send_signal(signal.SIGCONT)
    for mac in (source.mac, SHARED_MAC):
        require_condition(lambda: fabric.get_rack(mac, "switch-1") == 2, f"switch-1 has {mac} in rack 2")
    time.sleep(10)
    fabric.check_equal("state of the migrated VM in rack 1", fabric.get_vm_state(1, source.mac), "superseded")
    fabric.check_equal("frames from rack 1 that reach the migrated VM", count_deliveries(neighbor, destination, source.mac), FRAME_COUNT)
    fabric.check_equal("frames from rack 1 that reach the further MAC", count_deliveries(neighbor, owner, SHARED_MAC), FRAME_COUNT)
    fabric.check_equal("frames from rack 3 that reach the further MAC", count_deliveries(remote, owner, SHARED_MAC), FRAME_COUNT)


run_scenario(check_product)
