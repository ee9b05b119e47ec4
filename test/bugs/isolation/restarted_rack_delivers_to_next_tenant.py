#!/usr/bin/env python3
"""S1: no frame of a detached VM reaches a VM that is attached to its VNI 2 s later.

With 'sealing: off', unicasts wait in the socket of a paused egress. Both VMs are detached, and the VNI's next tenant gets the
destination's MAC. Its rack process is stopped and started before the switch resumes.

Cause: the new process has no fabric time, so rack.precedesPort (internal/rack/frames.go) takes each frame for a fresh one. A multicast
gets unknownFrameAge in that state. --control omits the restart.
"""
import signal
import time

from harness.deployment import require_condition, run_scenario
from harness.guests import receive_all
from harness.routed import attach_guest

PAYLOAD = b"data of the former tenant"


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]}, sealing="off")
    fabric.start_fabric()
    former_sender, former_receiver = attach_guest(fabric, 11, 1, 101), attach_guest(fabric, 12, 2, 101)
    require_condition(lambda: former_sender.count_ping_replies(former_receiver.ip, 2), "the guests reach each other")
    sender = former_sender.open_udp_socket()
    fabric.processes["leaf-2"].send_signal(signal.SIGSTOP)
    for _ in range(20):
        sender.sendto(PAYLOAD, (former_receiver.ip, 9000))
    time.sleep(0.05)
    fabric.detach_vm(1, former_sender.mac, 101)
    fabric.detach_vm(2, former_receiver.mac, 101)
    time.sleep(2)
    receiver = attach_guest(fabric, 12, 2, 101, should_wait=False).open_udp_socket(9000)
    if not is_control:
        fabric.stop_nodes("racks-2", signal_number=signal.SIGTERM)
        fabric.start_nodes("racks-2")
        require_condition(lambda: fabric.get_status("racks-2"), "racks-2 answers")
    time.sleep(2)
    fabric.processes["leaf-2"].send_signal(signal.SIGCONT)
    fabric.check_equal("datagrams of the former tenant", sum(PAYLOAD in payload for payload in receive_all(receiver, 3)), 0)


run_scenario(check_product)
