#!/usr/bin/env python3
"""S1: no frame of a detached VM reaches a VM that is attached to its VNI a second later.

Unicasts wait in the socket of a paused switch: their ingress, and then their egress. Both VMs are detached, and the VNI's next
tenant gets the destination's MAC.

Cause: only a multicast had a send time. --control pauses no switch.
"""
import signal
import time

from harness.deployment import run_scenario
from harness.guests import receive_all
from harness.routed import attach_guest

PAYLOAD = b"data of the former tenant"


def check_product(fabric, is_control):
    fabric.build_inventory({1: [1], 2: [2]})
    fabric.start_fabric()
    for vni, switch in ((101, "leaf-1"), (102, "leaf-2")):
        former_sender, former_receiver = attach_guest(fabric, 11, 1, vni), attach_guest(fabric, 12, 2, vni)
        if former_sender.count_ping_replies(former_receiver.ip, 2) == 0:
            raise RuntimeError(f"the guests of VNI {vni} do not reach each other")
        sender = former_sender.open_udp_socket()
        if not is_control:
            fabric.processes[switch].send_signal(signal.SIGSTOP)
        for _ in range(20):
            sender.sendto(PAYLOAD, (former_receiver.ip, 9000))
        time.sleep(0.05)
        fabric.detach_vm(1, former_sender.mac, vni)
        fabric.detach_vm(2, former_receiver.mac, vni)
        time.sleep(1)
        receiver = attach_guest(fabric, 12, 2, vni, should_wait=False).open_udp_socket(9000)
        fabric.processes[switch].send_signal(signal.SIGCONT)
        fabric.check_equal(f"datagrams of the former tenant after a pause of {switch}", sum(PAYLOAD in payload for payload in receive_all(receiver, 3)), 0)
        fabric.wait_until_settled()


run_scenario(check_product)
